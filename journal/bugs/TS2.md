# TS2: A crashed primary that Patroni restarted in place emptied the shard

## Found by
An independent tester (a model).

## How it showed
All keys were loaded again after 5 crashes of 7, though both replicas followed at once.

## Cause
Patroni recovers the server in single-user mode, which writes checkpoints that no replica has, and then promotes it. A fork past the replicas was taken for a restore at the primary's first answer.

## Fix
The keeper waits up to 1.5 s for a replica that ran throughout, with all of the old log that was seen, to replay a new record (`proof/repromotion.go`). It empties the shard only if none does.
Meanwhile it gives no proof, calls no member verified and names no run, so that nothing of the new log meets the old entries.

## Cost
Misses and strict reads wait until a replica has followed. The shard is still emptied if every replica lacked log that a probe had seen on the primary.

## Test
A second crash during the wait was suspected, and did no harm on real servers: `TestASecondCrashOfAPrimaryThatWasPromotedAgainLosesNoWrite` passed as it was written.
`TestAPrimaryThatIsPromotedAgainKeepsItsEntriesIfAReplicaFollowsIt` failed before. `TestAPrimaryThatIsPromotedAgainWithLogOfUnknownOriginIsDoubted` wanted the verdict at once. It now wants it within 2 s, with nothing in use before.
`TestARestoredPrimaryThatIsPromotedAgainDropsTheEntries` plays the restore on real servers. Under Patroni, 5 crashes of 5 cost no fill and no refusal.
