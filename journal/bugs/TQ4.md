# TQ4: a rollout showed the columns of a table that an edit had added without them

## Found by
An independent tester (a model), who was asked to break the fix of [TK2](TK2.md).

## How it showed
A table was taken out by one edit, and put back with `columns` by another. A rollout of the first file then served all its columns. No release had it.

## Cause
An edit's safeguards were found by comparing it with the settings before, which lacked the table.

## Fix
A table that an edit adds is compared with the same table cached whole.

## Cost
None.

## Test
`TestARolloutShowsNoColumnsOfATableThatAnEditAddedWithoutThem`, which failed before.
