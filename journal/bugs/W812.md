# W812: a rebuilt replica voided the saved rows (open)

## Found by
An independent tester (a model).

## How it showed
A replica was rebuilt with `pg_basebackup` while the only node was down. The node then refilled all 2,000 saved rows, though the primary had all the WAL since the save.

## Cause
`Reader.surveyedMember` and `stepScout` read only the stream's member. That was the new replica, whose log begins after the landmark.

## Fix
None yet. When a survey finds no log, try the other members that are on the same history, and scout on the one that has it.

## Test
`TestSavedRowsOutlastARebuiltReplica` is expected to fail. `TestAScoutOnTheReplicaTellsWhatHasChangedSinceASave` is its control.
