# Y302: A key that nodes do not serve gave a false `ErrWriteLost`

## Found by
An independent tester (a model).

## How it showed
At a share of 0, after a clean restart of the primary, with the nodes up.

## Cause
[C204](C204.md)'s fix took `ErrInvalid` for a sign that the nodes were gone.

## Fix
The query's answer stands, and the parts stay for another key's read to judge.

## Cost
None.

## Test
`TestAKeyThatNodesDoNotServeIsNoSignOfALoss`.
