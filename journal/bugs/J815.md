# J815: A streamed page took its session back

## Found by
An independent tester (a model).

## How it showed
A page read a trip after its first byte. The user's next request, at a node that was cut off, showed the older row.

## Cause
The token leaves with the head, so later reads left no trace.

## Fix
A head that leaves before the body is whole carries the strict part. `writeHead` followed by `end`, with no change to the session between, carries none.

A Go handler gives no sign that a write is its last. So the middleware holds up to 32 KB until the handler returns or flushes. That bred [C912](C912.md), [C913](C913.md) and [C914](C914.md). Otherwise nearly every response would ask for strict reads.
To hold the response's end for 2 s after a late read would not do, since the user has seen the row by then. A browser keeps the strict part in a cookie for 3 s from the head, so a longer stream is open too.

**Still open:** a request that overlaps the stream starts that part's 2 s early, and rows that the stream reads later are then not covered. Only holding each fresh row back for 2 s would close that, which is longer than a read's timeout and than a watch's bound.

## Cost
After a streamed response, a static file too, the user reads strictly for 2 s.

## Test
"a response asks for strict reads if its head leaves before its body is whole", in clients/node/test/http-rules.test.ts. The test after it shows what is open, and is expected to fail.
In Go: `TestWhatAHandlerReadsAfterItsFirstWriteIsCovered` and `TestAHeldResponseIsTheSameAsAPlainOne`. `TestEachWayToStartAResponseSendsTheToken` now also wants the strict part after a flush, and only then.
