# F171: `GetOn` read a database that had lost its name

## Found by
An independent tester (a model).

## How it showed
A copy of the database was renamed into its place. The replica's connections stayed in the former one, and gave its rows in 10 of 10 reads, also to the writer.

## Cause
A replica was judged by its run, timeline and positions, which all databases of a server share.

## Fix
A log's name includes the database's oid, which a connection keeps through a rename. A connection in another database than the primary's pool is closed, so the pool mends itself.
`freshet.database_id()` would not do: it is a digest of 17 bits, and is null for some roles.

## Cost
One more column in two questions.

## Test
`TestALentQueryLeavesADatabaseThatHasLostItsName`.
