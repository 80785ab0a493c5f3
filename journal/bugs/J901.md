# J901: The Node.js middleware broke a hijacked response

## Found by
An independent tester (a model).

## How it showed
Behind `hijackresponse`, responses were not valid HTTP. Release 0.6 did not have this; the fix of [J815](J815.md) brought it.

## Cause
The middleware makes `response.end` an accessor, to learn when the handler ends the body. The library assigns `end` on an object that inherits from the response. That ran the inherited setter, which replaced the response's own.

## Fix
The setter gives such an object a plain property.

## Cost
None.

## Test
"an object that inherits from the response has an end of its own", in clients/node/test/http-rules.test.ts.
