# V813: One deeply nested row stopped all of a Node.js process's watches

## Found by
An independent tester (a model).

## How it showed
JSON that was nested 10,000 deep left every watch not current.

## Cause
The search for large integers was recursive. Its error closed the watches' connection, and the next connection got the same row.

## Fix
The search keeps a list of its own, and a row that cannot be parsed ends only its own watch.

## Cost
One small array for each row.

## Test
"a row may be nested more deeply than the stack allows", in clients/node/test/vectors.test.ts.
