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
The driver's timeout [no longer applies](../node-sideline.md) to the ticket's query. "a COMMIT keeps to its query_timeout, and then commits as it would unwrapped", in clients/node/test/invisible.test.ts, has replaced this bug's test.
