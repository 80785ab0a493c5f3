# U401: A dump passed for the same database on servers from one image

## Found by
An independent tester (a model), on real processes.

## How it showed
[V401](V401.md) and [V402](V402.md) remained if each new server started from a copy of one empty cluster.

## Cause
Such servers share their system identifier, and two restores take the same oids. No digest differs.

## Fix
Positions must fit the log. An earlier run's token cannot lie past the present run's start, nor a table's restore past the log's end.

That left a restore whose log passed the token unseen, and bred [U407](U407.md) and [X401](X401.md). So the digest now has a random number, in the materialized view `freshet.restored`.
A dump has no view's rows, and its restore refreshes each. A physical copy and `pg_upgrade` keep the rows. A later refresh keeps the number, since some jobs refresh every view.
A note that came by a dump now also ends a run that the nodes know.

A stored generated column would be drawn anew too, but needs a new table, which stops subscribers.

## Cost
One more relation. A restore that leaves out the refresh has only the rules of positions.

## Test
`TestARecordFromPastThePresentRunsStartVouchesForNothing` and `TestATablesRestoreCountsOnlyAtAPositionThatTheLogHas` fail without the fix.

`TestADumpsRestoreOnAServerFromTheSameImageIsReportedThoughNoNodeSawIt` gave the older row in 4 runs of 4 before the view, and passes. `TestOnlyARestoreDrawsANewNumber` has the refreshes.
