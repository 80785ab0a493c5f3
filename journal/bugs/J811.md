# J811: A redirect after a failed upload killed the process

## Found by
An independent tester (a model).

## How it showed
With `Freshet-Location` in the request, the process ended with a `TypeError`.

## Cause
The middleware looked at `request.socket` when the head was made. Node sets that to null when a request is destroyed.

## Fix
It works out the request's origin at the start, and allows for no socket.

## Cost
None.

## Test
"a redirect is moved though its request has lost its socket", in clients/node/test/http-rules.test.ts.
