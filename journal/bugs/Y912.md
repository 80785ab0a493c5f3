# Y912: A `cache.session` block missed a write that a pool ran (open)

## Found by
An independent tester (a model).

## How it showed
With the stream 1 s late, a Django view entered `cache.session(token)`, waited for a pool's thread to write, and read the older row, 5 times of 5. So did a job whose write ran in a worker task that a finished session had started. Release 0.6 has this too.

## Cause
Only a request's own session counts as open, and gets the strict part for a stray write. `cache.session` makes plain `Tokens`.

## Fix
None yet. The Node.js package [applies the rule to every open session](J904.md).

## Test
`test_an_open_session_covers_a_write_that_is_adrift` is expected to fail, with a request and without. It makes no real write, but notes one as the wrapper does.
