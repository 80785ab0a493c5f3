# US2: a node that woke from a pause brought back a settled claim

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, a member was promoted by mistake, and a node was paused. The member was rebuilt as a replica, answered in service, and was stopped.
Once the node woke, all nodes refused the shard, in 4 of 4 runs. f17c7ed serves: the fixes of [UQ3](UQ3.md) and [UQ4](UQ4.md) caused this.

## Cause
The node polls with its old list of rivals. Claims have no date, and a member's answer refutes one only for 500 ms, since the member may have been promoted again.

## Fix
None. It is open. `freshet promoted` for the primary ended the refusal on real processes, whether the member was promoted while marked out or in service.

One attempt had each keeper remember the claims that the member's answer had refuted, and ignore them until the member answered it as that primary again. This bug's test then passed.
But a claim has only a name, an address and a history, so a true new one can equal a refuted one, as when the promoted server's data is put back or the address returns to it.
A keeper that was cut off from the member then ignored another keeper's report, and gave proofs for the old primary. That trades a refusal for a wrong answer, so it was not kept.

A sound fix needs claims that can be ordered against the member's answers, which changes the protocol and the record in etcd. That was not tried.

## Cost
None.

## Test
`TestANodeThatWakesDoesNotBringBackASettledClaim` is expected to fail. `TestASettledClaimBindsAgainIfThePromotedServerComesBack` passes, and failed with the attempt.
