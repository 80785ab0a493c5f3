# F152: The middleware made gin's streaming handlers panic

## Found by
An independent tester (a model).

## How it showed
`Context.Stream` of gin 1.10 asserts that its writer has `CloseNotify`. Behind `Middleware` it panicked, and the caller got a closed connection.

## Cause
The middleware's writer had only the optional methods that somebody had missed before: `Flush` and `Hijack`. It also hid `Push`, `ReadFrom`, `WriteString`, the deadlines and the error of a flush.

## Fix
The writer has every method of `net/http`'s writers for HTTP/1 and HTTP/2. Where the wrapped writer lacks one, it does the work another way or returns `http.ErrNotSupported`.

A type for each combination of methods was not built. It needs 2^n types, and would take `Flush` and `Hijack` from programs whose wrapped writer offers them only by `Unwrap`.

## Cost
None is known.

## Test
`TestTheWriterHasEveryMethodOfTheOneThatItWraps` lists the methods by reflection, so a new one in Go fails it. It and `TestAStreamingHandlerHearsThatItsCallerHasGone` fail without the fix.
