# TP3: a retry that took a transaction id still waited for no replica

## Found by
An independent tester (a model), who was asked to break the fix of [TN4](TN4.md).

## How it showed
[TN4](TN4.md)'s steps, on a table with `DEFAULT txid_current()`.

## Cause
The first fix took an id for a write. PostgreSQL waits for replicas only if the transaction has logged something, which SQL cannot ask.

## Fix
See [TN4](TN4.md): every commit is now checked against the replicas' positions.

## Cost
As there.

## Test
`TestCommit`'s case of a retry now takes an id, and failed with the first fix.
