# Y806: a commit raised another error than the server's

## Found by
An independent tester (a model).

## How it showed
After `pg_terminate_backend`, `commit` raised "the connection is closed", with no SQLSTATE.

## Cause
The ticket's query got the server's error, and the wrapper then ran the commit.

## Fix
That query is read by psycopg's own code, and if it finds the connection broken, its error is the commit's.

## Cost
None.

## Test
Each run of `test_random_operations_give_the_same_as_without_the_wrapper` ends so. It tells the two errors apart only under psycopg 3.3, since 3.2 gives neither an SQLSTATE.
