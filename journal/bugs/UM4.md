# UM4: a row that was committed during its bucket's release read as absent behind other writes

## Found by
An independent tester (a model), who was asked to break the fixes of [TH7](TH7.md) and [UE1](UE1.md).

## How it showed
With 1,024 buckets, a row was inserted during a release, and a copied row was then updated 70 times. The new row read as absent. So did 99 of 100 rows of one commit of 150,000.

## Cause
The application wrote during the move, against its steps. A node keeps only a bucket's last writes, and one row of a very large commit. Each stood only for its own key, or was excused because the owner had it.

## Fix
A release now closes its buckets and waits for open writers, so no such row can be committed. See [confined-rows.md](../confined-rows.md). What follows is the earlier fix, which is deleted.

Any row that a node knows to have been written during its bucket's release refuses all of its table's absences. That the owner has the row is no excuse. The refusal ends once those rows (16 for a table, and more for [further buckets](UR2.md)) have left the old shard, which is the move's last step, or the shard owns the bucket again. etcd's record says so with a new optional field, `Stranded`.

**What that left:** a row is missed if its bucket's whole share of later writes came during the same release, and none of them left a row in its table: they were deletions, or of other tables. No row is then left whose going could end a refusal. That would need a record of the bucket and a command to end it, which was not built. [UR1](UR1.md) and [UR2](UR2.md) have two more gaps.

## Cost
That of the triggers: see [confined-rows.md](../confined-rows.md).

## Test
`TestAReleaseWaitsForAnOpenWriteAndTheTakeDemandsIt` and `TestNoWriteGetsInOnceAReleaseHasBegun`.
