# TD9: The primary vouched for a commit whose wait was cancelled

## Found by
An independent tester (a model), attacking the fix of [TD1](TD1.md).

## How it showed
The synchronous replica had no slot and was frozen. A session read a cancelled commit, and after the failover went back with no `LOST`.

## Cause
What the primary vouched for counted as durable under the quorum.

## Fix
At first such rows were served as if there were no quorum, so that sessions got `LOST`. A strict read without a token could still go back. It was argued that the primary answers alike for a cancelled commit
and for one that a replica out of reach has confirmed. That held only for what the role may ask by itself.

The primary no longer vouches. The set-up makes `freshet.confirmations()`, which gives each standby's confirmed position, and says whether commits pass it over. Without that function the changed keys are refused, and `status` names the set-up.

The same could happen just after [a change of the list](list-change.md). A position is now secure once every replica has it, or once the primary still shows the list that it satisfied, in a probe that left afterwards.

## Cost
Under `quorum`, a miss on a shard that is being written waits for a round or two of probes, as under `acks: primary`. When the primary dies or is cut off, the keys of unconfirmed commits that some replica lacks are refused,
until that has them or one is promoted. A primary with a synchronous list gets one more small query, at most 20 times a second from each keeper.

## Test
`TestASynchronousReplicaOutOfReachCountsAsFarAsItHasConfirmed` got the cancelled row before, on real servers. `TestNoUnacknowledgedCommitIsSecure` failed before. `TestReadsGoOnWhileTheFirstOfTheListIsPassedOver` keeps TD1 fixed.
