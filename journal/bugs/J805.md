# J805: The Node.js wrapper took `connect`'s callback out of its session

## Found by
An independent tester (a model).

## How it showed
A write in the callback of `client.connect` got no token.

## Cause
As [J804](J804.md).

## Fix
Until a connection is open, its messages run in the session that called `connect`.

## Cost
None.

## Test
"a session goes on in connect's callback", in clients/node/test/writes.test.ts.
