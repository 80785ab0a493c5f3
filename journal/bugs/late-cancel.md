# A late request to cancel hit the next statement in Node.js

## Found by
An independent tester (a model), by reading. A test then showed it.

## How it showed
The application's statement failed with "canceling statement due to user request".

## Cause
The wrapper holds the connection until the server has taken its request to cancel a token's query. But it gave up after 10 s, when the request could still arrive.

## Fix
It gives up only if the request has not left, or the connection has ended. A socket that is reset still counts as the request's end.

## Cost
A lone client's next statement waits for as long as the request is under way, within its `query_timeout`. A pool replaces the connection, as before.

## Test
"a request to cancel never hits the next statement, however late it is", in clients/node/test/invisible.test.ts.
