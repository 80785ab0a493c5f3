# fill-under-old-key: just after a primary key changed, a read was answered by the old key

## Found by
`TestRandomHistoriesLeaveNoWrongRow`, in 2 of 7 runs of its `quorum` plan at seed 1, once its histories had been extended. Only the second failure's output was kept.

## How it showed
27 ms after `PRIMARY KEY (a, b)` became `(b, a)`, a read of `legs:2:16` with that commit's token gave the row with `a = 2`.

## Cause
A waiting read is answered from its fill, and no probe had seen the change yet. A fill compared only the cached columns with its plan. By the same mistake it missed
renamed key columns that are not cached, and reported as absent a row that had just moved to an inheritance child.

## Fix
The last statement of a batch checks the key's constraint, and the names of key columns that are not cached. The lookups' lock keeps those still until then.
TA4's check of `pg_inherits` now covers tables with no partitions too.

## Cost
One lookup in `pg_constraint` for each batch, and one in `pg_inherits` for each absent row.

## Test
`TestAFillRefusesATableWhoseKeyHasChanged`. Without the fix all four cases gave a row or an absence.
`TestAFillUnderThePlanFromBeforeAnyRandomChangeIsRightOrFails`, written afterwards, tries every change of the random histories in this way, and found no more.
