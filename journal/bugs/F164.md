# F164: under a tracer, Django's connections stayed unwrapped

## Found by
An independent tester (a model).

## How it showed
A connection's first request failed, and its later ones silently missed their writes.

## Cause
The tracer's proxy has no `wait` in its class, and Django keeps a connection whose signal has failed.

## Fix
`wrap` finds the connection behind a proxy by a bound method. A connection that cannot be wrapped is closed, so each request fails as the first did. Each request also wraps what its thread has open.

## Cost
A look at the thread's connections for each request.

## Test
`test_a_tracers_proxy_is_wrapped` and `test_a_connection_that_cannot_be_wrapped_fails_each_request`.
