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

A seizure in place of a take, at an epoch below the token's, also went unreported once the emptied shard was removed. A claim that does not follow from that shard's release now counts.

An account now also says whether the shard's releases were taken while it still had that log. If not, the account of a rebuilt shard that followed it can still call the part lost.
Until then a write that was never moved got no `LOST` after the removal, which a second tester (a model) showed as D211. If they were, the rebuilt shard no longer judges the part.

A node without etcd kept no account of a shard that is still listed, so there a moved write got `LOST` while the rebuilt shard was. Each node now keeps that account itself, just before it takes up another log or badge.

## A fix that was wrong
b2cdf129 spared a part if an account said that the log had it when the shard was emptied, another shard owned its bucket, and that had never been seized.
It argued that a take checks the rows against the receipt. But that may be the receipt of another release:

1. A session writes on shard 1, which then releases all its buckets. The nodes see that.
2. Its server is lost before the copy, and is restored or rebuilt without the write.
3. The operator releases the buckets again, at the same epoch, and shard 0 takes them.

On real servers the session got the old row and no `LOST`: restored or rebuilt, with etcd or without. The simulator had not noticed, since the rule changed no verdict in 6,000 seeds. The rule is gone.
A sound one must tie the take to the release that was seen.

## Test
`TestOfTwoShardsWithOneNumberTheOneThatAPartNamesJudgesIt` and `TestASeizureInPlaceOfATakeIsReportedOnceTheEmptiedShardIsRemoved` each fail without their fix.
`TestAWriteThatIsLostBetweenTwoReleasesOfItsBucketIsReported` has the history above. Its check after a rebuilt shard's removal was expected to fail, and passes.
`TestRebuildingAnEmptiedShardChangesNoReportOfALoss` expected a lone node's false `LOST`, and passes. It and `TestAWriteThatWasMovedIsNotReportedWhileItsRebuiltShardIsListed` require the true ones.

## A server that stops just after the move
CI found it: the lone node of `TestRebuildingAnEmptiedShardChangesNoReportOfALoss` gave a false `LOST` under `-race`. Its log has the take, the release 1 ms later, and the server's end 85 ms after that.

A hand-over counts once the node has seen the release and the take, and the shard has answered with its old log after both. The test took a session's read for proof of that.
But that read waits only for an answer after the take, and for none if the write has settled. CI's log does not show which of the two let it through.
With a settled write the alarm came in 13 of 13 runs. Three were traced. In each, the shard's last answer was 130 to 370 ms older than the node's latest facts of either shard.

Without that answer, the epochs are what they would be if the rebuilt server had released again and that release had been taken, which is the true loss under "A fix that was wrong".
But both claims have a digest of the bucket's rows. If those are equal, the take has the very rows of the release that was seen, so the hand-over now counts at once. In the true loss they differ.

`TestAMovedWriteIsNotReportedIfItsShardIsRebuiltAtOnce` fails without that.

## Still open: no node saw the release
The rebuilt server keeps nothing of it, so nothing tells the two histories apart, and a doubt gives `LOST`. `TestAMovedWriteIsNotReportedThoughNoNodeSawItsRelease` is expected to fail.
