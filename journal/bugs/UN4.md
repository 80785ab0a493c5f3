# UN4: One account of a removed shard hid another with the same number (partly open)

## Found by
An independent tester (a model).

## How it showed
A shard was removed, set up anew on the same running server, and added again. It lost a write and was removed again. Restarted nodes gave no `LOST` if the second badge sorted after the first.
The other way round, writes that had been moved from a shard got a false `LOST` for good, if its server was rebuilt before the removal.

## Cause
The first account that knew a part's run judged it, whatever its badge. Both accounts knew that run, and etcd's are in the order of their badges.

## Fix
The accounts that name a part are asked first, be they the node's own or etcd's.

**Still open:** the false `LOST` while the rebuilt shard is listed, and on a node without etcd until it restarts. The present shard then judges the part, and has lost the whole log. No fix was built.
To let the older account overrule it would also hide a true loss, where the server was lost between the release and the take.

## Cost
In that last case, `LOST` now ends with the shard's removal, as it did if no server was rebuilt.

## Test
`TestOfTwoShardsWithOneNumberTheOneThatAPartNamesJudgesIt` fails without the fix, in both ways. `TestAWriteThatWasMovedIsNotReportedWhileItsRebuiltShardIsListed` is expected to fail.
