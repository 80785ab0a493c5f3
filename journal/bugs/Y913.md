# Y913: A stranger was told of a lost write in Python (open)

## Found by
An independent tester (a model).

## How it showed
Async views read through a worker task, which kept the session of the request that had started it. A failover undid that request's write. A new user, with no token, then got 409. Release 0.6 has this too.

## Cause
`Cache._read` sends the finished session's token, and raises its loss to whoever waits for the read.

## Fix
None yet. The Node.js package [has the same bug](J911.md).

## Test
`test_a_read_in_a_finished_session_is_not_told_of_that_sessions_loss` is expected to fail.
