# J804: The Node.js wrapper took streamed rows out of their session

## Found by
An independent tester (a model).

## How it showed
A handler piped a query's rows into writes, and the user's next request missed them. So did writes in a cursor's callback, and in that of a `pool.query` whose connection broke.

## Cause
The wrapper ran all of the server's messages with no session, and restored it only for a statement's end.

## Fix
A message runs in the session of the oldest unfinished statement. The callbacks of the pool's and the client's methods are tied to their callers.

## Cost
None.

## Test
The tests "a session goes on in ...", in clients/node/test/writes.test.ts.
