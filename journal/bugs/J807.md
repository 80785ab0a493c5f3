# J807: `end()` overtook a held `COMMIT`

## Found by
An independent tester (a model).

## How it showed
In pipeline mode, a `COMMIT` that `client.end()` followed was never sent, and the transaction was rolled back.

## Cause
The wrapper kept the `COMMIT` from the driver until its ticket had come, so the driver knew of nothing to wait for.

## Fix
The driver gets the `COMMIT` at once, and the ticket is taken [beneath the driver](../node-sideline.md).

## Cost
None.

## Test
"a COMMIT that end follows at once commits ...", in clients/node/test/invisible.test.ts.
