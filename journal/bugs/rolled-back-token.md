# rolled-back-token: No `LOST` after a rollback with memory (open for readers, and if no node saw it)

## Found by
The manual assumed it away.

## How it showed
A primary was rolled back under its run's name. Once its log had grown past a recorded token, that token got the older row, though the node had seen the rollback.

## Cause
The run writes a second log, and records its reach in the same note.

## Fix
A node that sees a rollback notes how far the lost log may have reached: a segment past what it knew. Each writer's token of that run before there is lost. Other nodes and etcd are told.

At first every missed landmark counted. The simulator then gave recorded tokens `LOST` after twins, where the landmark was the other server's (`TestAPreparedCommitOutlastsATwinThatIsNamedFirst`).
So in a node's first 10 s with a run, only a log that is seen to shrink counts.

## Still open
In one history a session writes at 150, and the log goes on to 200. In the other the machine is rolled back to 100 while no node sees it, and other writes take it to 200.
The token, the run's name and the notes are the same. The server's clock leaps, as it does after a pause. An error for both would be one for every token that is brought to a new node.
[K3](K3.md) has why no token can tell them apart.

A read's token is not judged so. Each read in the new log makes one at the same positions, so its session would be told again and again.

## Cost
Writes in the new log get a needless `LOST` until it has passed that position, or the server restarts. Until the restart, their reads take a slower path.

## Test
`TestATokenFromBeforeARollbackOfARunningPrimaryIsNotServed` was expected to fail, and passes. `TestAWriteThatARollbackWithMemoryDiscardedIsReported` is expected to for a new node.
