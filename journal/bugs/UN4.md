# UN4: One account of a removed shard hid another with the same number

## Found by
An independent tester (a model).

## How it showed
A shard was removed, set up anew on the same running server, and added again. It lost a write and was removed again. Restarted nodes gave no `LOST` if the second badge sorted after the first.
The other way round, writes that had been moved from a shard got a false `LOST` for good, if its server was rebuilt before the removal.

## Cause
The first account that knew a part's run judged it, whatever its badge. Both accounts knew that run, and etcd's are in the order of their badges.

## Fix
The accounts that name a part are asked first, be they the node's own or etcd's.

While the rebuilt shard was listed, it still judged the part, and had lost the whole log. To let the older account overrule it seemed to hide a true loss, where the server died between the release and the take.
But a take checks the rows against the receipt, and the only other way to own a bucket is a seizure, which now leaves a mark. So a part is not lost if all of this holds:

1. An account, etcd's or the node's own, says that the log had it when the shard had released all its buckets.
2. Another shard owns its bucket, under a set-up that marks seizures. For a part with no key, that goes for every bucket, and no reference table is read from its shard.
3. That bucket has never been seized.

Such a part leaves the token after 2 s. Checking the third rule showed a missing `LOST`: a seizure in place of a take, at an epoch below the token's, went unreported once the emptied shard was removed.
A claim that does not follow from that shard's release now counts.

## Cost
The alarm stays where there is a doubt: the bucket was once seized, or no node saw the shard emptied. In the second case the shard may have lost the write before its release, and the server that could say is gone.
A take with `freshet.check_rows` off is the mover's word that the rows came along.

## Test
`TestOfTwoShardsWithOneNumberTheOneThatAPartNamesJudgesIt`, `TestRebuildingAnEmptiedShardChangesNoReportOfALoss` and `TestASeizureInPlaceOfATakeIsReportedOnceTheEmptiedShardIsRemoved` each fail without their fix.
`TestAWriteThatWasMovedIsNotReportedWhileItsRebuiltShardIsListed` had stopped showing the bug, since its account said that the shard was removed. It now also has five losses that must be reported.
The rule for moved writes changed no verdict in 6,000 simulator seeds, so only these tests exercise it.
