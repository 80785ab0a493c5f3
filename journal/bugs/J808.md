# J808: A late token failed the next user's query

## Found by
An independent tester (a model).

## How it showed
With a `query_timeout` below `timeoutMs` and the replicas down, `SELECT 1` failed with "Query read timeout".

## Cause
The driver's timeout ended the token's query only in the client, so the busy connection went back to the pool.

## Fix
The wrapper's queries run [beneath the driver](../node-sideline.md), where that timeout does not apply.

## Cost
None.

## Test
"the driver's query_timeout does not end a token's query ...", in clients/node/test/invisible.test.ts.
