# J801: Abandoned token queries used up the primary's connections

## Found by
An independent tester (a model).

## How it showed
While a quorum's replicas were down, a wrapped pool of 4 that ran only `SELECT to_char(...)` grew to 24 backends, and most statements failed.

## Cause
After `timeoutMs` the pool closed its socket and opened another, but `freshet.token()` went on for 10 s.

## Fix
The wrapper sends PostgreSQL's request to cancel. It repeats that for a while, since a server that has yet to begin the query ignores it. The connection takes no other statement until the server has acted on it. A `statement_timeout` would not do, since it does not cover the commit's wait for replicas.

## Cost
One short connection for each late token. Such a `SELECT` still waits for `timeoutMs`, since nothing says that it did not write.

## Test
"a pool leaves no backend behind ..." and "a token that comes too late is cancelled ...", in clients/node/test/invisible.test.ts.
