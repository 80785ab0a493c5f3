# H701: A write after a dump's restore hid an earlier one's loss (partly open)

## Found by
An independent tester (a model), on real processes.

## How it showed
A session wrote a row, and an earlier dump was restored in place. The session wrote another row, with a token for the whole shard, and then read the first one's old version with no `LOST`.

## Cause
Such a restore keeps the run and the log, so only a position from before it shows the loss. Tokens kept the higher of two positions.

## Fix
A writer's part for a whole shard keeps the oldest position that it covers beside it. That holds in nodes, `join` and the Go client. Past 512 bytes it is given up, so no long token grows.
At first `Middleware` still dropped it from a response that a cache might keep (W703, found by an independent tester, a model).

## Still open
Cookies, the browser's script, and any client that drops the lower of two parts, as the protocol allows. So is a second write under the same key, which reads as that write, but for a look-up's key can hide another row's loss. A read's parts merge as before.

To keep both positions in cookies was tried. Four tests of their size and content failed, and piles of cookies would lock a browser out at half as many positions.
To raise the shard's epoch at a restore would mend every client, and was not built: a whole database's restore brings back the old epoch, and runs none of Freshet's code.

## Cost
A session that commits twice between reads, with tokens for a whole shard, carries one more part of about 55 bytes for that shard.

## Test
`TestAWriteAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss` got the older row without the fix, and its last check is expected to fail. `TestAWritersOldestPositionOutlastsAPartForItsWholeShard` has the merging, and `TestAResponseThatMayBeSharedKeepsAWritersOldestPosition` the response.
