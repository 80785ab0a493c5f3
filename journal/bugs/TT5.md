# TT5: a node that misses the rollback of an upgrade reports older writes lost (open)

## Found by
An independent tester (a model), who was asked to break the fix of [returned-log](returned-log.md).

## How it showed
A node was paused while a `pg_upgrade` was rolled back and done again. It gave `LOST` for writes from before the first upgrade, and the others did not.

## Cause
It saw one upgraded system give way to another at no later position. Nodes do not tell each other which system a run was upgraded to.

## Fix
None was built. To take the others' word was considered: but a node that has missed a run can also take the upgrade of an old backup for a whole one, and its word would then hide a real loss.

## Cost
None.

## Test
`TestANodeThatMissesTheRollbackOfAnUpgradeLearnsOfTheNext` is expected to fail.
