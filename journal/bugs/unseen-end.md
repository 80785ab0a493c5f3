# A client never reconnected after all nodes had stopped

## Found by
A benchmark of [a restart of all nodes](../full-restart.md).

## How it showed
One application of eight failed every read with `connection refused`, for the rest of the run, though all nodes were back. In another run, such clients still had a connection to a process that had exited.

## Cause
A link makes one read for each arrival, and so misses a connection's end that comes with the last bytes. The next ping was to find it.
But no ping leaves while one is unanswered, and a socket that has ended counts as having unread input, so the node was not given up either. The node's last map was empty, so no read went to it, and no other node seemed to be missing.

## Fix
While a reply is overdue, each upkeep asks the kernel whether the connection has ended. Release 0.5 reads until there is nothing left, and does not have the bug.

## Test
`TestANodeThatEndsWithItsLastFrameAndOwesAPongIsDialledAgain`.
