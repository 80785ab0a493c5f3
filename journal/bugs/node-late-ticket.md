# The Node.js package reported a commit as failed, when only its ticket had timed out

## Found by
An independent tester (a model), from the code.

## How it showed
With node-postgres's `query_timeout`, the server's replies stalled for twice that time just before a `COMMIT`, and then resumed. The transaction committed, but the application got "Query read timeout".

## Cause
If both the ticket's query and the `ROLLBACK TO` behind it failed, the wrapper took the transaction for spoiled, and reported the ticket's error in place of the `COMMIT`'s result. The driver's timeout fails a query without spoiling anything.

## Fix
The wrapper goes by the `COMMIT`'s own answer. It reports the ticket's error only if that is not `COMMIT`.

## Cost
None.

## Test
"a commit is reported as one, though the driver's query_timeout gave up on its ticket", in clients/node/test/writes.test.ts, fails without the fix.
