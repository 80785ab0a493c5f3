# X208: An owner's partition key ran as the set-up's role

## Found by
An independent tester (a model), on real processes.

## How it showed
The owner gave a cached table's name to one whose partition key called its function.

## Cause
`CREATE TRIGGER` loads the key, and evaluates its constants.

## Fix
Such a table can have no primary key, so the command now fails. The check is made under the lock, and fails an outdated snapshot. To make the triggers as the owner would have failed wherever a partition has another owner.

## Cost
A table must leave the file before it is partitioned by an expression.

## Test
`TestAPartitionKeysExpressionIsNotEvaluated`.
