# TU1: a long run of DDL on one cached table stops all reads of its shard

## Found by
An independent tester (a model), who was asked to break the fix of [TM3](TM3.md).

## How it showed
A script added 730 partitions, each in its own transaction. From 1.3 s until it ended, every read of the shard was refused, hits of another table too.

## Cause
Three steps each needed the whole catalog to stand still.

1. A probe counted only if the catalog was the same before and after its load. After three tries it closed its session, and so lost the budget locks.
2. Since [TM3](TM3.md), each new catalog restarted the keeper's wait for a flush.
3. A node took a fill only under the very fingerprint that it was granted under, and stored none from before the last change of any table.

## Fix
1. A catalog comes from one snapshot, so it needs only positions from before it and a bound from after it. A probe that finds it changed again takes those from its two readings.
2. The keeper adopts the facts that it has been waiting for, though newer ones have shown, and validates the stream by the last sample that showed them. That is the same as if the later samples were still on their way.
3. Fills and copies carry the fingerprint of their own table, and the fence forgets only the tables that changed.

With only the first two, hits went on, but the tester's `storm.py` still had its misses refused on a lone primary and on a pair. With all three, its nine runs (three layouts; `GRANT`, new partitions, `TRUNCATE`; 1 ms apart) had no refusal.

Considered and not built: setting the restless table aside, so that the fingerprint stands still. Keepers would disagree on when, and that table's hits would stop.

A primary's stream was also trusted only as far as a replica showed the same catalog, which none does during such a migration. Its keeper now [borrows a replica's facts](../one-table.md#borrowed-facts).
A look at the primary's locks cannot stand in: it counts only for a catalog that has been watched since the probe before.

## Cost
A probe that meets a second change is no slower than before. During such a migration, all tables' streamed rows only invalidate, and misses took up to 0.4 s and strict reads up to 0.7 s, at a load of 70 on 32 cores.
The node protocol gains `Table.Others`.

## Test
`TestALongMigrationOfOneTableLeavesAnotherServed` and `TestProofsGoOnThroughALongMigration` fail without the fix. `TestALongMigrationAmidOtherFaults` has the simulator check the promises meanwhile.
`TestProofsGoOnThroughALongMigrationWhenNoReplicaStreams` fails without the borrowing.
