# J814: A queued request ran in a stranger's session

## Found by
An independent tester (a model).

## How it showed
Behind express-queue, or a session store that calls `next` from its socket, users missed their own writes with no error.

## Cause
The session lived only in the async context, which such libraries do not carry.

## Fix
Each of Express's layers runs in its own request's session. For other code, see [lost sessions](../lost-sessions.md).

## Cost
While a request is open, reads with no session or a finished one are strict, and such writes make open requests' users read strictly for 2 s.

## Test
The first four tests of clients/node/test/http-rules.test.ts, and "a user sees a write that a handler made in a ... context" in http.test.ts.
