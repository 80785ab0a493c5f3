# TB1: Another store's node shed a session's token, or called it lost

## Found by
An independent tester (a model).

## How it showed
With two services on different stores, 153 of 200 reads missed the session's write, or 200 of 200 got `LOST`.

## Cause
A token named no store, so a node compared the other store's positions with its own.

## Fix
The set-up draws a badge for each shard, and tokens carry it in the top 16 bits of the LSN. A new field would have made released clients refuse every token. The system identifier
would not do, since a dump or an upgrade changes it. A part with another badge is left alone, unless it names a run that the node knows.

## Cost
Tokens are up to nine characters longer a part, and `freshet.token` reads one more row. For 2 s, a read waits for a new proof if another store's part covers its key. Parts of a shard that was removed or
set up afresh stay in a token, and get no `LOST`, if no running node knows them: see [TE2](TE2.md). Past 256 TiB of WAL, tokens have no badge.

## Test
`TestAnotherStoresTokenIsPassedOnAsItIs`. With the badge left out of `freshet.token`, one token was shed and the other got `LOST`.
