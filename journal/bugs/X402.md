# X402: Nodes that refuse fail a writer's queries at a share of 0 (open)

## Found by
An independent tester (a model).

## How it showed
The node's role could not log in. Each user wrote, and then made three queries with one deadline of 200 ms. 27 of 28 such requests failed, and 3 of 43 with a frozen node. At def741c none did.

## Cause
By reading: `calledLost`, from the fix of [Y403](Y403.md), can do without the nodes' answer, but may spend the caller's whole deadline on it.

## Fix
None was tried.

## Test
`TestAtZeroNodesThatRefuseDoNotSpendAWritersDeadline` is an expected failure. It does not cover a frozen node.
