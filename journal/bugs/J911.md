# J911: A stranger was told of a lost write in Node.js (open)

## Found by
An independent tester (a model).

## How it showed
A failover undid one user's write. A rate limiter ran a new user's read in the first one's finished session. The new user got 409, though their write stood. Release 0.6 has this too.

## Cause
`Scope.ofReader` gives the finished session, so the read sends its token and throws its loss.

## Fix
None yet. Such a read should leave out the finished session's token, but work that outlasts its own response would then not hear of its loss.

## Test
"a read that a queue runs in a finished session is not told of that one's lost write", in clients/node/test/http-rules.test.ts, is expected to fail.
