# L311: A table's second name served the rows that a move had left behind

## Found by
An independent tester (a model), on real processes.

## How it showed
One name of a table had its own routing, and the other did not. After a faithful move with `freshet.check_rows` off, strict reads of the second gave the old shard's row.

## Cause
Under the second name the row was in a bucket that had not moved.

## Fix
No bucket is closed while two names of one relation give a row different buckets, by function or by column.
To reject the file was considered. Only the database knows the default routing column, and without a move such a name gives no wrong answer.

## Cost
None.

## Test
`TestNoBucketMovesWhileTwoNamesPutATablesRowsInDifferentOnes`, which failed without the fix.
