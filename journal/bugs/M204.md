# M204: A failover undid a release that had given its receipt

## Found by
An independent tester (a model), on real processes.

## How it showed
With `synchronous_standby_names = '*'`, the standby's link broke while the release's commit waited for it, and a logical subscriber answered in its place. The promoted standby still owned the bucket. An emptied list did the same. With the copy and the take in one transaction, the rows ended on neither shard.

## Cause
`release` and `take` judged by the settings that their own commit would wait for every replica. The settings can change, and another receiver can become synchronous, during that wait. Earlier fixes had only added conditions to that judgement.

## Fix
The judgement is gone. On a shard with replicas, a call vouches only for what it has seen them hold. So the call that releases returns NULL, and a take refuses a transaction that has written.
A release knows that it is uncommitted by its own lock, where it went by a setting that `RESET ALL` clears.

## Cost
One more call of `release` under a quorum, while the buckets' reads wait. The manual's steps are the same: it already said to repeat the call while it returns NULL, and to take in a transaction of its own.

## Test
`TestAReleaseDoesNotCountOnItsOwnCommitReachingAReplica` and `TestATakeDoesNotVouchForRowsThatItsOwnCommitCouldLose`. Both failed without the fix. They replace two tests that demanded a receipt from the first call.
