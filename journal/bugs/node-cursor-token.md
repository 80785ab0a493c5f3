# In Node.js, a write through a cursor, `COPY` or a queue of statements got no token

## Found by
The package's author (a model), who listed it as a limit.

## How it showed
The session read strictly, but was not told if a failover undid the write.

## Cause
A token was taken only for an ordinary statement with nothing behind it.

## Fix
A cursor's or a stream's end waits for a token. A write with statements behind it gets one when its session's own statement leaves the connection at rest. Until then it has only the strict part, and a cursor's user may go on before the token comes.

## Cost
One more round trip after such statements.

## Test
"a session reads strictly, and has a token ...", in clients/node/test/writes.test.ts.
