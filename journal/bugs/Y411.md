# Y411: Without `pg_control_system`, Freshet answers at `Ready`

## Found by
An independent tester (a model).

## How it showed
It answered 10 of a session's 20 reads.

## Cause
[The position of a query](query-only-loss.md) is known by naming its database, which such a set-up cannot.

## Fix
One name of a database is set aside for such positions, and nodes judge them as if they had none. Def741c's nodes would report a loss, so it is used only under the new set-up, which follows their upgrade.

## Cost
None.

## Test
`TestAWitnessIsKnownAsOneThoughItsDatabaseHasNoName`. Under def741c's set-up the bug is open, and `TestAWitnessIsKnownAsOneUnderFormat4ThoughItsDatabaseHasNoName` is expected to fail.
