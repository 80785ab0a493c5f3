# TT5: a node that misses the rollback of an upgrade reports older writes lost

## Found by
An independent tester (a model), who was asked to break the fix of [returned-log](returned-log.md).

## How it showed
A node was paused while a `pg_upgrade` was rolled back and done again. It gave `LOST` for writes from before the first upgrade, and the others did not.

## Cause
It saw one upgraded system give way to another at no later position. Nodes do not tell each other which system a run was upgraded to.

## Fix
A node takes the others' word, but only on the last run before the present system, and works out from that what the upgrade has of the earlier runs. To take their word on every run would be wrong:
a node that has missed a run can take the upgrade of an old backup for a whole one. For the first 2 s of a run, a read that would get such a `LOST` waits for the other nodes' accounts.

## Cost
Such a `LOST` comes up to 2 s later.

## Test
`TestANodeThatMissesTheRollbackOfAnUpgradeLearnsOfTheNext` failed before, as did the tester's script. `TestAnUpgradeOfAnOldBackupIsNotTakenForAWholeOneOnAnothersWord` guards the other direction.
