# J810: A `COMMIT` ignored its `query_timeout`

## Found by
An independent tester (a model).

## How it showed
While the primary was frozen, a `COMMIT` with a timeout of 2 s never returned.

## Cause
As [J807](J807.md): the driver had not been given it, and so ran no timer.

## Fix
As J807.

## Cost
None.

## Test
"a COMMIT keeps to its query_timeout ...", in clients/node/test/invisible.test.ts.
