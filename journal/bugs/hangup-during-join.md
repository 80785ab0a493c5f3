# hangup-during-join: a `SIGHUP` that came while a node was joining was lost

## Found by
A review (a model).

## How it showed
It was read from the code: a file that was edited while the node waited for etcd would not be loaded.

## Cause
The node began to listen for the signal only once it had joined.

## Fix
It listens from the start, and reloads once it has joined.

## Cost
None.

## Test
`TestAHangupDuringAJoinIsNotLost`.
