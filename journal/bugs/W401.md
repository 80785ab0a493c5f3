# W401: over a Unix socket, a row that always existed read as absent

## Found by
An independent tester (a model).

## How it showed
Beside a job that truncated and reloaded a partition in one transaction, plain and strict reads gave no row.

## Cause
[TX3](TX3.md)'s cursors. `DECLARE` takes its snapshot before it plans, and so before it locks partitions. A newer file looks empty to that snapshot.

## Fix
To bind the lookup as a plain statement first, which takes the locks, cured it. The cursors were then [taken out](W407.md) altogether.

## Cost
TX3 needed another fix.

## Test
`TestARowIsNotAbsentFromAPartitionThatIsReloadedDuringItsFill` failed before.
