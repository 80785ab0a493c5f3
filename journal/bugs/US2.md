# US2: a node that woke from a pause brought back a settled claim

## Found by
An independent tester (a model).

## How it showed
Under `acks: quorum`, a member was promoted by mistake, and a node was paused. The member was rebuilt as a replica, answered in service, and was stopped.
Once the node woke, all nodes refused the shard, in 4 of 4 runs. f17c7ed serves: the fixes of [UQ3](UQ3.md) and [UQ4](UQ4.md) caused this.

## Cause
The node polls with its old list of rivals. Claims have no date, and a member's answer refutes one only for 500 ms, since the member may have been promoted again.

## Fix
None. It is open.

## Cost
None.

## Test
`TestANodeThatWakesDoesNotBringBackASettledClaim` is expected to fail.
