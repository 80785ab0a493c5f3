# O808: Rows that a migration brought after a release were deleted with the move's leftovers

## Found by
An independent tester (a model), on real processes. The other ways in were found by reading, and each was then shown by its test.

## How it showed
At repeatable read, a job attached a partition that had a row of a released bucket. The command only warned. The take succeeded, step 7 deleted the row, and it was on neither shard.

## Cause
`freshet.mend` left rows unread wherever a read was awkward, and marked the table so that nodes refuse its absent keys. That protects reads. But the receipt had been made already, so nothing protected the rows.

| Way in, after the close | Before | Now |
| --- | --- | --- |
| Attach or swap above read committed | Warning | Read, and refused |
| A swap or a retyped routing column of over 256 MB | Warning | Read, and refused |
| Any migration under `freshet.check_rows = off` | Warning | Read, and refused |
| A mover's migration with rows of a closed bucket | Warning | Refused, as its `INSERT` is |
| Attach between two primary keys | Warning | Read by the recorded routing column |
| A table with no key is swapped in | Nothing | The same, or refused if it lacks that column |
| A table inherits from a cached one, whose `DELETE` reaches it | Nothing | The close or the migration fails |
| A write after `DROP TRIGGER` | Nothing | The table gets a bar |
| `DROP TRIGGER` commits during the release's drain | Nothing | The release looks again, and fails |
| With no event triggers: an attach, or a load with triggers disabled | Nothing until `freshet.publish()` | A mover's writes to released buckets fail until then. But [not after a load into an unpartitioned table that ends with `ENABLE ALWAYS`](R912.md) |
| With no event triggers: a swap | Nothing until `freshet.publish()` | [Step 7 checks for it](unseen-swap.md) |

Rows that leave need no rule. Before the release they change the receipt, and after it they are leftovers.

## Fix
`leavers.sql`: on a shard that has closed or released a bucket, no row comes in unread. The hints no longer advise deleting a row without looking at its owner.

The hard case was the old snapshot, under which a query misses rows that a loader has committed since.

| Option | Verdict |
| --- | --- |
| Read under the snapshot | Wrong: the test's loader commits its row after the snapshot. |
| Fail, and ask for read committed | A shard never learns that step 7 is done. So after one move, every such migration would fail for good. |
| Read if nothing has committed since the snapshot | The same, on any busy server. |
| Check at step 7, against the receipt's digest | The rows are deleted in batches, so only the first could be checked. |
| **Add a `CHECK` constraint, and undo it** | Chosen. PostgreSQL tests a new constraint under the latest snapshot. It runs with the table owner's rights. |

## Cost
On such a shard, those migrations read the rows that they bring, at the speeds in [moves.md](../moves.md), and a swap holds up the table's writers meanwhile. Above read committed the read also locks out the part's readers, and is not parallel.
A mover's write has one more index look-up for each row. In a released bucket, each statement also reads the triggers of the table's partitions. The application's writes run what they did.

Over three inserts of 20,000 rows on a crowded machine, a mover's row took 12 to 14 µs of processor time where it had taken 10 to 11. In a released bucket it took 19 to 20, against 11.

## Test
`leavers_test.go`, above all `TestNoMigrationBringsARowOfABucketThatIsLeaving`.
