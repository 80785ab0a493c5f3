# A call spelled with UESCAPE counted as a read

## Found by
An independent tester (a model), by reading.

## How it showed
The Node.js and Python packages took `SELECT U&"finish" UESCAPE '!' (1)` for a read, so its write got no token.

## Cause
They look for a name before each bracket, and here a string stands there.

## Fix
The word `UESCAPE` marks a statement as a write.

A `SELECT` that writes through a view or an operator is still missed, as the manual says. Its text does not show the write, and to ask the server would cost each read a query.

The Python package does ask before it commits a transaction block whose queries looked like reads, which costs that block a round trip. Under autocommit the transaction has ended before the client could ask, and PostgreSQL keeps no sign of whether it wrote.
We did not build a `BEGIN` around each such query. It would cost every read two round trips, and an interrupt could leave it open.

## Test
The statements in clients/testdata/vectors.json. In Python, `test_a_write_that_looks_like_a_read_gets_a_token`, which is expected to fail under autocommit. In Node.js, "a session sees a write that a view makes", which is expected to fail.
