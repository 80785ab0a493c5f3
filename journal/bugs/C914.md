# C914: a declared length sent the token early

## Found by
An independent tester (a model).

## How it showed
A handler set `Content-Length`, wrote its body and then committed. The response had neither a token nor the strict part.

## Cause
[J815](J815.md)'s fix took a body of the declared length for the handler's end.

## Fix
That case is gone. Only the handler's return makes a response whole.

## Cost
A handler that goes on working after a short response must flush it.

## Test
`TestWhatAHandlerReadsAfterItsFirstWriteIsCovered`.
