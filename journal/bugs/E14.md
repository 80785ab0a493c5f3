# E14: a filling client's row was never checked

## Found by
A review (a model).

## How it showed
By reasoning: a client with the fill secret could store any row.

## Cause
Nodes trusted it.

## Fix
Commit 8e69c2d fixed it. The frames for fills are gone, and close the connection. No RESP command writes. `DatabaseURL` has no effect, and `auth.fill` only reads.

## Cost
Nodes make all fills.

## Test
`TestNoClientCanStoreARow`. It was not run against the old code.
