# X402: Nodes that refuse fail a writer's queries at a share of 0

## Found by
An independent tester (a model).

## How it showed
The node's role could not log in. Each user wrote, and then made three queries with one deadline of 200 ms. 27 of 28 such requests failed, and 3 of 43 with a frozen node. At def741c none did.

## Cause
By reading: `calledLost`, from the fix of [Y403](Y403.md), can do without the nodes' answer, but may spend the caller's whole deadline on it.

## Fix
[The primary now vouches](nodeless-seizure.md), so the nodes give only a second opinion. A read waits for that for a quarter of its time at most, and not at all if the shard's last question got no verdict.
The question goes on in the background, so a later read knows when the nodes are back.

## Cost
The first reads after nodes begin to refuse still wait that quarter, or the client's `Timeout` if they have no deadline.

## Test
`TestAtZeroNodesThatRefuseDoNotSpendAWritersDeadline`. It does not cover a frozen node.
