# R502: With no event triggers, most restores of a plain table gave no LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
The dump published the table itself, or had its triggers left out, or `freshet.publish()` ran in the restore's transaction. A session read the row from before its write.

## Cause
The only sign was a trigger from an earlier transaction on a table that was not published.

## Fix
The [birthmarks](V406.md) depend on none of those.

## Cost
As there.

## Test
The tester's four ways all give `LOST`. `TestADumpOfOneTableOrPartitionIsReportedWithNoEventTrigger` has a table with no trigger, and `TestARestoreThatDropsTheEventTriggersFirstIsReported` one that its dump publishes.
