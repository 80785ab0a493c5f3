# W804: a GRANT voided the saved rows (open)

## Found by
An independent tester (a model).

## How it showed
A node saved 2,000 rows, and a `GRANT` on their table then dropped none. After a crash, it left all of them out as unfit. `SET DEFAULT`, or the unchanged set-up, has the same effect.

## Cause
`Shard.insertSaved` needs the table's fingerprint to be the same, and that changes with any of its catalog rows. A running node compares the two `TableVersion`s, which the file lacks.

## Fix
None yet. Save each table's version, and judge it by `Table.Outdates`. It must first be shown that no change which was made and undone while the node was down can pass that comparison.

## Test
`TestSavedRowsOutlastAChangeThatARunningNodeFindsHarmless` is expected to fail.
