# U401: A dump passed for the same database on servers from one image

## Found by
An independent tester (a model), on real processes.

## How it showed
[V401](V401.md) and [V402](V402.md) remained if each new server started from a copy of one empty cluster.

## Cause
Such servers share their system identifier, and two restores take the same oids. No digest differs.

## Fix
Positions must fit the log. An earlier run's token cannot lie past the present run's start, nor a table's restore past the log's end.

Such a restore still goes unreported if the new log passes the token before a node learns where its run began, as with def741c. By our reading, and untested: once the log passes a table's dumped position, older tokens get `LOST` once.

## Cost
None.

## Test
`TestARecordFromPastThePresentRunsStartVouchesForNothing` and `TestATablesRestoreCountsOnlyAtAPositionThatTheLogHas` fail without the fix.

`TestADumpsRestoreOnAServerFromTheSameImageIsReportedThoughNoNodeSawIt` is an expected failure for the restore that no node saw. It gave the older row in 4 runs of 4. No fix of that was tried.
