# TW1: with no replica and no stream, one open transaction stopped all reads (partly open)

## Found by
An independent tester (a model).

## How it showed
A lone node's only replica was marked out and stopped, while a transaction on an uncached table was open. Every read was refused until it ended, and the error blamed the replica. A restart of all nodes did the same to a cluster.

## Cause
A primary flushes a commit before it shows it, and a session may have read it from a replica meanwhile. Only the primary's stream said how far all commits show, and its slot waits for every open transaction.
The error was that of the last stream, however old.

## Fix
A keeper that has no stream and no current replica has its probes of the primary look at `pg_locks`. A writer keeps its table's lock until its commit shows. So each table shows as far as the position
that was read before its oldest writer was first seen, unless DDL or a move of buckets is under way. The error names the transaction that holds up the stream.

Giving such a primary the short cut of a shard with one member was rejected. A stand-in for it, which took the flush position as shown, broke read-your-writes in the simulator, and on real servers took a session back behind a row that it had read.

A writer that is [seen not to be committing](../stalled-commits.md) holds back no table.

**Still open.** Any other has its tables refused until it ends, or all tables if it has run DDL on a cached one or is moving buckets. That also meets a lone primary whose keeper starts beside it.
Take two histories, in both of which the replica is gone and the primary lists a writer of the table as running, and as waiting for nothing.

1. The writer is computing. The primary's rows are right.
2. Its backend has stalled after flushing its commit, and a session has read that from the replica. The primary's rows are too old, also for a read without a token, since a token drops what has been flushed for 2 s.

Locks, snapshot, state and `pg_xact_status` are the same in both. To a set-up's owner without `pg_read_all_stats`, every other role's writer looks so. Two signals could narrow the refusal, and were not built:
a row's `xmax`, which says nothing of absent keys and needs a further grant where only some columns are cached, and the commit records in the physical WAL, where scouts are allowed.

## Cost
In that state a keeper reads the primary's `pg_locks` twice in each probe, at most every 20 ms. A read with a token can wait for two regular probes.

## Test
`TestAPrimaryWithoutReplicasOrAStreamServesBesideAnOpenTransaction` failed without the look. `TestAPrimaryWithoutReplicasOrAStreamServesBesideAStatementThatOnlyComputes` is expected to fail. `TestAPrimaryIsNotReadBehindWhatAMarkedReplicaHasShown` and the simulator's
`TestThePrimaryFillsWithoutAStreamOnceItsReplicasAreMarkedOut` failed with the short cut. `TestATableIsShownOnlyUpToItsStalledCommits` covers partitions, prepared transactions, DDL and moves.
