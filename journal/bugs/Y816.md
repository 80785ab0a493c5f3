# Y816: under gevent, TLS spun on a frozen node

## Found by
An independent tester (a model).

## How it showed
Once the socket's buffer was full, no greenlet ran until the node woke.

## Cause
Gevent's `SSLSocket.send` returns 0 where Python's raises.

## Fix
To send nothing counts as not being ready.

## Cost
None.

## Test
`test_a_read_ends_though_a_frozen_node_takes_no_more_over_tls`.
