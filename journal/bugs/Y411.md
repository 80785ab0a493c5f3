# Y411: Without `pg_control_system`, Freshet answers at `Ready`

## Found by
An independent tester (a model).

## How it showed
It answered 10 of a session's 20 reads.

## Cause
[The position of a query](query-only-loss.md) is known by naming its database, which such a set-up cannot.

## Fix
One name of a database is set aside for such positions, and nodes judge them as if they had none. Release 0.4's nodes would have reported a loss, so the bug stayed open under that release's set-up. `rollout` now refuses such a set-up, and says to run the new one.

## Cost
None.

## Test
`TestAWitnessIsKnownAsOneThoughItsDatabaseHasNoName`. `TestAtZeroAnOldSetUpIsNamedAndAMissingOneStopsNoQuery` has the refusal.
