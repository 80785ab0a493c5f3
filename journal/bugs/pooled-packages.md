# Behind a pooler, the packages asked for no token

## Found by
The Node.js package's author, by reading. An independent tester (a model) fixed it.

## How it showed
Behind PgBouncer, a Node.js or Python session had only the strict part after a write. So it heard of no lost write, and nothing made a commit under `synchronous_commit = off` durable before the next read.

## Cause
A pooler may send the token's query to another server than the one that committed, so the wrappers did not send it.

## Fix
They send it, and give the session both the token and the strict part. On the same server, the query flushes the commit and the token tells of a loss. On another, the strict part does what it did before.

## Cost
One more round trip for each commit behind a pooler, as without one.

## Test
"a session has a token and reads strictly behind PgBouncer in transaction mode", and `test_behind_pgbouncer_a_session_has_a_token_and_is_strict`.
