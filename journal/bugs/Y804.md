# Y804: a streamed body lost the session that it had entered

## Found by
An independent tester (a model).

## How it showed
From its second chunk on, a Django body's `cache.session(token)` missed the token's write.

## Cause
The middleware set the request's session anew for each chunk.

## Fix
Each chunk begins with the session that the last one left. A streamed response also carries the strict part, which stands for the reads after its head.

For a session that is lost in any other way, as in a pool's thread: while a request is open, code with no session reads strictly, and its writes make the open requests do so.

## Cost
A streamed response makes its user's reads strict for 2 s. In a process with the middleware, so are the reads of jobs that have no session.

## Test
`test_a_streamed_body_keeps_the_session_that_it_enters` and `test_a_thread_that_has_lost_the_session_misses_no_write`.
