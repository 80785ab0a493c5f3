# unseen-swap: With no event triggers, a table that was swapped in after a release lost that bucket's rows (open for a bare DELETE)

## Found by
Reading, during the fix of [O808](O808.md).

## How it showed
On a shard with no event triggers, a table with a row of a released bucket is renamed into place and committed, with no `freshet.publish()`. Step 7 of the move deleted that row. So it did for a table that was dropped and created again, or made to inherit from a cached one.

## Cause
The new table has none of Freshet's triggers, so no code of Freshet's ran at the rename or at the deletion.

## Fix
Step 7 now has `freshet.may_delete(tableoid)` in its `WHERE`. That fails for a row of a table that lacks the test of buckets. A table gets the test only from `freshet.publish()` or the set-up, which read its rows.

| Option | Verdict |
| --- | --- |
| Stop the rename | A dependency stops only a drop. |
| A constraint that `CREATE TABLE ... LIKE` copies | None is tested at a rename or a deletion. |
| Compare the rows with the release's digest | Only the first batch could be checked, and it still needs a call. |
| A call before the deletion | A migration can come between the two. A lock would not stop a schema's rename. |
| **A call in the deletion, on each row's own table** | Chosen. It also sees heirs, and needs no lock. |
| Refuse a mover's `DELETE` that lacks the call | That works only on tables that have the triggers, which are safe. It would stop every older script, and the copying of a bucket that comes back. |

## Cost
Movers' scripts change. Over three deletions of 50,000 rows on a crowded machine, a row took 26 µs of processor time with the call, and 15 to 18 without.

## What is open
A `DELETE` without the call, as in a script for release 0.6, still runs no code of Freshet's. `freshet status` shows the table as refused meanwhile, which step 7 waits for.

## Test
`TestTheManualsLastStepDeletesNoRowOfATableThatCameInUnseen` runs the manual's statement. `TestATableThatIsSwappedInUnseenKeepsItsRows` has the bare one, and is expected to fail.
