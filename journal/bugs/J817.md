# J817: A query's object with private fields failed when wrapped

## Found by
An independent tester (a model).

## How it showed
With node-postgres 8.16, "Cannot read private member".

## Cause
The wrapper's copy of the object had its getters, but not the fields that they read.

## Fix
The copy's getters read the original.

## Cost
None.

## Test
"a query's object may have private fields", in clients/node/test/invisible.test.ts.
