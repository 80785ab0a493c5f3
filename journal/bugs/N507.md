# N507: The manual's `COMMIT;` ended psycopg2's transactions

## Found by
An independent tester (a model).

## How it showed
After `COMMIT; SELECT freshet.token()`, an update outlived `rollback()`.

## Cause
psycopg2 keeps its own state of the transaction, and so sent no new `BEGIN`.

## Fix
The manual says to call the driver's commit afterwards.

## Cost
None.

## Test
None, since only the manual changed.
