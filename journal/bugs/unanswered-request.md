# A request with no response stayed open for good

## Found by
An independent tester (a model), by reading. A test then showed it.

## How it showed
After one upgrade had passed through the middleware, as under express-ws, every read with no session was strict, even when the connection had closed.

## Cause
A request ended only with its response. One that was never given the socket does not hear of its closing.

## Fix
A request also ends when its connection closes. Until then, a WebSocket's request is open.

## Cost
One listener for each connection.

## Test
"a request that was never answered ends with its connection", in clients/node/test/http-rules.test.ts.
