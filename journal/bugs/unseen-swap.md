# unseen-swap: With no event triggers, a table that is swapped in after a release loses that bucket's rows (open)

## Found by
Reading, during the fix of [O808](O808.md).

## How it showed
On a shard with no event triggers, a table with a row of a released bucket is renamed into place and committed, with no `freshet.publish()`. Step 7 of the move deletes that row.

## Cause
The new table has none of Freshet's triggers, so no code of Freshet's runs at the rename or at the deletion.

## Why it is open
An attached partition gets its table's row triggers, and those now stop the deletion. A swapped table offers no such hook. Only a step 7 that goes through a function of Freshet's could check it, and that would change every mover's script.

`freshet.publish()` fails for such rows, and undoes the swap if it is in the same transaction. Until it has run, nodes refuse the table and `freshet status` says so, which step 7 waits for.

## Test
`TestATableThatIsSwappedInUnseenKeepsItsRows` is expected to fail.
