# V507: A parallel restore of a cached partitioned table deadlocks (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Steps of `pg_restore -j4` failed with deadlocks, which left the table without its primary key, and refused. It does not happen under `event_triggers = off`, or with def741c.

## Cause
Not traced. Probably the event trigger locks other parts of the table after a worker's command, which pg_restore's schedule does not expect.

## Fix
None was tried.

## Test
`TestAPartitionedTableIsRestoredInParallel` is expected to fail, by chance.
