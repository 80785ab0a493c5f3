# N506: At 40 to 64 shards, one process's cookies outgrew nginx

## Found by
An independent tester (a model).

## How it showed
Committed writes got 502. Four slow reads, whose responses were 6 s apart, locked the browser out.

## Cause
A shard that is written and read has two positions, of 96 bytes together. And a process forgot after 5 s what it had sent a browser.

## Fix
A cookie of over 1 KB is compressed, and so are all of a token of over 2 KB. A process remembers what it has sent until each request that was then under way has its response.

## Cost
A process of def741c drops a compressed cookie, so during an application's upgrade such a session can miss its write for 2 s.

## Test
`TestWritesAndReadsOf64ShardsPassAProxy` and `TestSlowResponsesThatOverlapShareACookie`.
