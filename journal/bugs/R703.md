# R703: The restore of a table that only look-ups cache could give no `LOST`

## Found by
An independent tester (a model), on real processes.

## How it showed
On one shard, such a table was restored from a dump without Freshet's comment. A writer got its older row.

## Cause
The event trigger took a new table for a restore only if the set-up had recorded a routing column for it. A look-up may have none.

## Fix
Any new table with a cached name counts, since the set-up fails unless each exists. A first attempt recorded which tables it had found, until its test showed that.

## Cost
None.

## Test
`TestTheRestoreOfATableThatHasOnlyALookUpIsNoted` fails without the fix.
