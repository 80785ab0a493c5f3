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

The same could happen just after [a change of the list](list-change.md). A first fix was built: a position was secure once every replica had it, or once the primary still showed the list in a later probe.
It passed the simulator, and was taken out because `TestHitsGoOnWhileTheStreamedReplicaGetsNoLog` failed. There a commit reaches one replica, is acknowledged, and the primary dies before the next probe. A quorum promises to serve that row.
Had the list changed just before that commit, no member that answers would show any difference.

So that rule now holds for strict reads alone (`proof/certain.go`). Keepers report the position as `Certain`, and a node gives a strict read no entry from past it. A fill's bound may lie past it though its key has not changed,
so a keeper also says of each fill whether it is certain, by the keys in its log. It holds a fill back for that, for up to 250 ms, only if the fill was wanted with a new proof.

## Cost
A primary with a synchronous list gets one more small query, at most 20 times a second from each keeper.
A strict read of a row that has just changed may wait for another round of probes, or take a fill. While the primary does not answer, strict reads are refused for keys whose last commit some replica lacks,
until that has it or one is promoted. Reports and results have one more field each.

## Test
`TestASynchronousReplicaOutOfReachCountsAsFarAsItHasConfirmed` got the cancelled row before, on real servers. So did `TestAStrictReadSeesNoCommitThatOnlyTheFormerSynchronousReplicaHas`, for the change of the list. `TestNoUnacknowledgedCommitIsCertain` has the rule. `TestReadsGoOnWhileTheFirstOfTheListIsPassedOver` keeps TD1 fixed.
