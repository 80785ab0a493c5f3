# TD9: The primary vouched for a commit whose wait was cancelled (partly open)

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

**Still open** is the moment after [a change of the list](list-change.md). A fix was built: a position was secure once every replica had it, or once the primary still showed the list in a later probe.
It passed the simulator, and was taken out because `TestHitsGoOnWhileTheStreamedReplicaGetsNoLog` failed. There a commit reaches one replica, is acknowledged, and the primary dies before the next probe. A quorum promises to serve that row.
Had the list changed just before that commit, no member that answers would show any difference. What is left to try is to refuse only strict reads of such a row, for which nodes would need both positions.

## Cost
A primary with a synchronous list gets one more small query, at most 20 times a second from each keeper.

## Test
`TestASynchronousReplicaOutOfReachCountsAsFarAsItHasConfirmed` got the cancelled row before, on real servers. `TestNoUnacknowledgedCommitIsSecure` is expected to fail. `TestReadsGoOnWhileTheFirstOfTheListIsPassedOver` keeps TD1 fixed.
