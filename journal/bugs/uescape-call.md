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

## Test
The statements in clients/testdata/vectors.json.
