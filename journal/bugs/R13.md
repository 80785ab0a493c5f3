# R13: a serializable default refused every miss

## Found by
An independent tester (a model).

## How it showed
With `default_transaction_isolation = serializable`, no fill on a replica worked.

## Cause
A standby refuses any statement at that level.

## Fix
In 8e69c2d. Fills name their isolation level.

## Cost
None.

## Test
`TestFillsWorkWhereTransactionsAreSerializableByDefault`. A script on real processes showed the bug at c2c423e, and holds now.
