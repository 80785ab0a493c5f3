# Y814: a daemon's first read closed its files

## Found by
An independent tester (a model).

## How it showed
A program forked, closed all descriptors and opened two logs. Its first read closed those.

## Cause
The parent's sockets and selector were closed by number.

## Fix
A fork detaches them from their objects. A number is closed later only if it is still the same socket, by its inode.

## Cost
A child that never uses the cache keeps its copies open, as before.

## Test
`test_a_daemon_keeps_its_files`.
