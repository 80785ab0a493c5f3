# H702: A later write on the former shard hid a seizure

## Found by
An independent tester (a model), and a model that was reading beside [returned-bucket](returned-bucket.md).

## How it showed
A seizure left a session's write behind. The session wrote another row on the former shard, and then read the older row with no `LOST`.

## Cause
Parts of one log merged to the higher epoch. Only the lower one says that a write came before the seizure.

## Fix
Parts of two epochs stay apart, as the protocol already asked of other clients. Of three or more, the oldest and the newest stay, each for the whole shard.
To keep every epoch would let a move of many steps fill the token of a session that only writes. The note of a report now names the epoch too, since two parts can differ in nothing else.

## Cost
Across a move, a token has up to two parts for a log in place of one. Nodes and Go clients of def741c still merge them.

## Test
`TestASeizureIsReportedAfterAnotherWriteOnTheFormerShard` got the older row without the fix. `TestALogKeepsItsOldestAndNewestEpochApart`, `TestNoOrderOfMergesHidesASeizureOrLetsATokenGrow` and `TestAReportIsOfOneEpochOfAPosition` cover the rule.
Two rows of `TestCompactGivesTheShortestEquivalent` asked for the merge of two epochs, and now have one.
