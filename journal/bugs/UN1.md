# UN1: etcd's census stayed on an old timeline, and missed a standby that was promoted

Closed by the [interlock](../interlock.md): a server that keepers do not watch takes no write after its promotion. What follows is of the code before that.

## Found by
An independent tester (a model), who was asked to break the fix of [UH5](UH5.md).

## How it showed
The first of two keepers was cut off from all but etcd, and a member was promoted. An unlisted standby followed that member and was promoted too. The second keeper saw it leave and was killed, and the cut healed.
The first then served outdated rows, also to strict reads. The same happened when the timeline went back, by an undone failover.

## Cause
The second keeper's node never wrote over a census of another timeline, and the first keeper's always did, however outdated its own was.

## Fix
A timeline's number cannot decide, since a restore takes it back. So a census says who answers for its timeline, and a node drops that claim if the primary's last answer is over a second old.
A later timeline displaces the stored one if its primary answers. An earlier one, or another database system, also needs a proof or an answer from every member in service.

Any keeper's node writes a census that has strangers and displaces the stored one. None drops another timeline's strangers unless it displaces that timeline or has a later word of the operator's.
So a keeper that is cut off, or left with the old primary, does not undo what the other has recorded.

**Still open.** After the timeline has gone back, a record of the later one that has strangers stays while a member in service is silent and there is no proof. A standby that leaves meanwhile is known only to running nodes.
From its own answers, such a keeper cannot be told from one that is left with the old primary. To keep a census for each timeline would close this, and was not built.

## Cost
Messages between nodes gain a field. etcd's records are unchanged.

## Test
`TestEtcdEndsWithTheStrangersOfThePresentTimeline` fails without the fix. `TestACensusSaysWhoAnswersForItsTimelineAlthoughAStandbyIsMissing` and `TestALateReportDoesNotSpeakForItsTimeline` cover the claim.
`TestEtcdRecordsAStrangerAfterARestoreWhileAMemberIsSilent` is expected to fail.

On running processes, reads were refused after a failover and after an undone one, with either keeper cut off, and with the first left beside the old primary. The record was not rewritten in the 3 s that it was watched.
