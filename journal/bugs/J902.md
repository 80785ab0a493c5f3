# J902: `writeHeader` sent no token

## Found by
An independent tester (a model).

## How it showed
Users missed their own writes if the handler answered with `writeHeader`, an old name of `writeHead`.

## Cause
The middleware replaced only `writeHead`, which the other name does not call.

## Fix
It replaces both, where Node has both.

## Cost
None.

## Test
"writeHeader sends the token, as writeHead does", in clients/node/test/http-rules.test.ts.
