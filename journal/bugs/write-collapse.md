# write-collapse: Writes by `Commit` do not recover from a stall (open)

## Found by
The bench.

## How it showed
After a stall of 1.3 s, few writes through a pgx pool commit while the load lasts. [The measurements](../write-collapse.md) have the cause.

## Cause
The pool serves its oldest caller first, whose deadline then interrupts a statement, which costs the connection.

## Fix
None for `Commit`: the connection is lost in the caller's own statements, before it is called. Pgx alone does the same.
We counted, in the hope that `Commit` could shed load. The test collapsed in two runs of three, and in both not one of its last 100 writes got as far as `Commit`.

`Write` through a wrapper around a pool now recovers. It cannot leave the queue without also interrupting `BEGIN`, so each write leaves at a random time. In the history of the test below, 100 of its last 100 writes then committed, where none had, in three runs of each.

## Cost
Such a write can give up with half of its time left, or 1 s if that is less.

## Test
`TestCommitsRecoverFromAStall` is expected to fail. `TestWritesLeaveAWrappedPoolsQueueEarlyAndApart` covers the wrapper.
