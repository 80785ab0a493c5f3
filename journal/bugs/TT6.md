# TT6: an upgraded cluster that was started again after a rollback passed for a new upgrade

## Found by
An independent tester (a model), who was asked to break the fix of [returned-log](returned-log.md).

## How it showed
Writes that the old version had taken meanwhile read as absent with no `LOST`, and the upgraded cluster's own got `LOST`.

## Cause
Other servers with the same heritage and a longer log were always taken for a fresh `pg_upgrade`.

## Fix
Not if the node already knows a run of that database system.

## Cost
None.

## Test
`TestAnUpgradedClusterThatIsStartedAgainIsNoNewUpgrade`, which failed before.
