# Y803: `close()` in a signal handler hung

## Found by
An independent tester (a model).

## How it showed
About half of the workers whose SIGTERM handler closed the cache never exited.

## Cause
`close` took the lock that the interrupted read held.

## Fix
[One rule](../python-ownership.md): `close` only retires the owner, and the upkeep's thread closes the sockets. A handler's read that finds its own thread under the lock retires the owner too.

## Cost
Sockets close up to 0.1 s after `close` returns.

## Test
`test_a_handler_may_close_the_cache_at_any_line_of_a_read` and `test_a_handler_may_read_at_any_line_of_a_read`.
