# Y411: Without `pg_control_system`, Freshet answers at `Ready` (open)

## Found by
An independent tester (a model).

## How it showed
It answered 10 of a session's 20 reads.

## Cause
[The position of a query](query-only-loss.md) is known by naming its database, which such a set-up cannot.

## Fix
None. A made-up name would have older nodes report a loss.

## Cost
None.

## Test
`TestAWitnessIsKnownAsOneThoughItsDatabaseHasNoName` is expected to fail.
