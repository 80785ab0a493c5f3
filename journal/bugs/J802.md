# J802: `cache.fetch` ignored its abort signal

## Found by
An independent tester (a model).

## How it showed
After a collection of garbage, a call to a stalled service hung though its signal had aborted.

## Cause
The signal reached `fetch` through a `Request` that nothing held, and a `Request` follows its signal weakly.

## Fix
`cache.fetch` makes no `Request`. It gives `fetch` the caller's input and options.

## Cost
None.

## Test
"fetch follows its signal after a collection of garbage", in clients/node/test/http-rules.test.ts.
