# pending-detach: A table's owner could run code as a node or a mover during a concurrent detach

## Found by
A lead from reading the code, which a test on a real server confirmed.

## How it showed
The owner held up a read with a lock on one partition, began `DETACH PARTITION ... CONCURRENTLY` of another, and gave that an index on a function of its own. When the read went on, the function ran as the nodes' role.

## Cause
While its detach is pending, PostgreSQL gives a partition no ancestors, so the event triggers took it for an uncached table. A read that began earlier still plans it.

## Fix
Such a partition of a cached table takes no new index, statistics or part until the detach has ended. One that a newly named table brings is checked like its other partitions.

## Cost
Those commands fail meanwhile, and name the command that ends the detach. Above read committed, DDL on any partitioned table fails with 40001 if the table's own row in `pg_class` changed after the snapshot and a partitioned table is cached.

## Test
`TestAPartitionGetsNoCodeWhileAReaderOutlastsItsDetach` and `TestATableIsNotSwappedInWhileAPartitionWithCodeIsLeavingIt` fail without the fix.
