# A stopping node could panic over a snapshot's late read

## Found by
An independent tester (a model), by reading, before any release.

## How it showed
Only in a test, as a nil pointer's panic. A node that closed while a snapshot in frames waited could have ended so. No answer was crossed, since a snapshot's reads take only room from its waiter.

## Cause
7a485c12 put every answered waiter of the binary protocol into a pool. `Server.Close` refuses the snapshots just before it closes their connections, while the cache still has their reads. Such a read then reserved room for its row on a waiter that had been wiped.

## Fix
Only a waiter that came from the pool goes back there. Those are the gets of one key, which nothing refers to once they are answered.

## Test
`TestTheCacheMayAnswerAReadOfASnapshotThatTheServerHasEnded`, in `internal/edge`.
