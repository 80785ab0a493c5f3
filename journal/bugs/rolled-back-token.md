# rolled-back-token: No `LOST` after a rollback with memory (an assumption if no node can see it)

## Found by
The manual assumed it away.

## How it showed
A primary was rolled back under its run's name. Once its log had grown past a token, that token got the older row, though the node had seen the rollback.

## Cause
The run writes a second log, and records its reach in the same note. The machine repeats all that a token has.

## Fix
A node that sees a rollback notes how far the lost log may have reached: a segment past what it knew. Each token in that run's name before there is lost. Other nodes and etcd are told.

- **Reads.** At first only writers' tokens were lost, since each read in the new log would have made another in the same name. But the nodes' count of rollbacks is something that the machine does not repeat.
  Where the logs overlap, readers now get a name that is made of the run's start and that count. A second rollback makes a third name.
- **Seeing it in time.** The missing landmark was noticed only when a stream was to go on, and fills could answer before that. A primary that answers on a new connection after a silence now gets [a look-back](../look-back.md), and its tokens wait.
  Without that, the simulator's first older row is at seed 103, where only the primary is rolled back. Where all members are, 2,000 seeds gave none.
- **Only the run itself confirms it.** A restored replica's log also lacks the landmark, while keepers still know only the old run. That made a restore a rollback, and lost its recorded tokens needlessly.
  The entries go at once, but tokens are lost only when the same run answers again.
- **Late fills.** In 1 seed of 500, a fill of the lost log came after the node had started over, and was served in the new name. Where the logs overlap, an outside entry now needs a proof from after the rollback.
- **A node's first 10 s.** When every missed landmark counted, the simulator gave recorded tokens `LOST` after twins, where the landmark was the other server's (`TestAPreparedCommitOutlastsATwinThatIsNamedFirst`).
  So none counted in a node's first 10 s with a run. Now that holds only if the node has just come from another run, and either the new one was promoted or the landmark is from before it.

## What is assumed
Nodes can see a rollback only if the log shrinks under their probes, or keepers can read that a landmark is missing.

| Nothing is lost | The write is lost |
| --- | --- |
| No node hears the primary after 100. A session writes at 150, and the log goes on to 200. | The same, but the machine is then rolled back to 100, and other writes take it to 200. |

The token, the run's name, the notes and every landmark are the same. The server's clock leaps, as it does after a pause. An error for both would be one for every token that is brought to a new node.
Without scouts, or once the landmark's file is gone, the pair also holds for log that a node had applied. So it does past the segment that a node allows for.

A random number in each token would tell the two tokens apart, but not which of them the surviving log has, unless the database kept every one: see [K3](K3.md).
The WAL does keep them for a while, as a second reader (a model) noted. So the pair is a proof only where scouts cannot read the token's place. Elsewhere it is a choice: not to read the WAL for each token that a node has not seen made.

## Still open
Writes in the new log get a needless `LOST` until it has passed that position, or the server restarts. So do the positions of `rollout`'s queries, which also name the run as the server does.
Only the nodes know of the rollback, and they write nothing. Two ways were weighed, and not built:

- A keeper holds an advisory lock that tells `freshet.token` the count. Every token would pay for the check, and those from before the keeper noticed would still have the old name.
- The token carries the server's time, which nodes compare with that of the rollback. Its format has no room, and a machine that wakes from a snapshot may go on with the old time.

## Cost
A reader's token from before the snapshot gets `LOST` too, as a writer's does. Reads with a position where the logs overlap take the slower path. A node of 0.5 does not know the readers' new name, and says `LOST`.

## Test
`TestAReadThatARollbackWithMemoryDiscardedIsReportedOnce` got the older row on a real server without the fix. The simulator's `TestLookbacks` fails with the flaws `rollback` and `lookback`.
`TestAWriteThatARollbackWithMemoryDiscardedIsReported` breaks the assumption with a new node, and is expected to fail for a new write.
