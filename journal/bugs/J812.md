# J812: The Node.js middleware dropped headers

## Found by
An independent tester (a model).

## How it showed
`writeHead(200, undefined, headers)` lost all headers, and a list of pairs lost all but the last cookie.

## Cause
The library on-headers reads those arguments otherwise than Node does.

## Fix
The middleware reads them as Node does, and no longer depends on that library.

## Cost
None.

## Test
"the middleware leaves the headers of writeHead as they are", in clients/node/test/http-rules.test.ts.
