# D208: No LOST after a restore and a restart that no node saw

## Found by
It was known as part of [K4](K4.md). An independent tester (a model) showed it on real processes.

## How it showed
With no node running, a server took a write, was restored from a snapshot, wrote more log and restarted. The write's session then got the older row.

## Cause
A token of an unknown run was kept unless something showed it lost, and nothing could.

## Fix
The rule is turned round, and the database gives the evidence. Before its first write to a cached table, each run puts a note in a ring of sequences: its start, where it took up the log, and digests of its tables, its cluster and its last recovery.
A token of a run that the nodes do not know is kept only if that run has a note, and the next note begins past the token. The notes also limit the runs that nodes do know.

- A copy from before the run lacks its note.
- A copy from its middle must recover. That resets the statistics, whose date outlasts a clean stop. So a recovery that no note and no node accounts for puts the run before it in doubt.
- A reader's token may lie in the log of its run's successor, and so used to be cut only by a proved loss. Now a node must have served that far in the run's name.

Other evidence was weighed and not built:

| Evidence | Against it |
| --- | --- |
| A counter in a table, carried by the token | A new table stops subscribers, and old clients merge parts by position alone. |
| `freshet.token` stores its position | That takes a transaction id, in transactions that may be read-only or stay open, and a second flush. |
| A replication origin for the same | It takes a scarce slot on every member, and PostgreSQL 16 cannot flush it on demand. |
| An unlogged sequence, to show a clean stop | A promotion can leave one unreadable. |

The first version recorded the notes' limits as cuts. The simulator then gave readers `LOST` after plain restarts.
A second tester (a model) found that a run's own promotion excused a later recovery (U301), and that a backend's crash left no new note (U303). Both are mended.

## Cost
Each row that is written reads one more sequence, which was not timed. There are 50 new sequences.
There are new needless alarms: for a crash and a restart that no node saw with no write between, for a reader whose node is lost just after a restart, and, with no notes, for any run that the nodes do not know. The simulator's judge allows the last two, and no longer excuses silence for twins or for readers.
[K4](K4.md) has what is left.

## Test
`TestARestoreAndARestartThatNoNodeSawAreReported` was expected to fail, and passes. `TestARestoreBetweenTwoKnownRunsIsReported` and `TestADumpThatWasRestoredBeforeAnyNodeRanIsReported` fail without the fix. The other tests of `notes_test.go` hold that restarts give no alarm.

## Still open
The first and the last alarm are [U302](U302.md). The reader's is seed 31001175 in `TestSeedsOfOpenBugs`, which is expected to fail. It needs no lost node: it is enough that no replica is seen to run through the restart.
Two histories give a token of run A at 150, and a database in which B began at 100. In one A restarted at 100, and a replica brought the node B's log. In the other A wrote 150, and a copy from 100 was restored.
To tell them apart, a node must learn from the replica whose log it serves, before it answers. The replica's copy of the notes shows that only once B has written, and a fill can be ahead of any probe. That was not built.
In 1,500 new seeds each it showed 3 times after an uneven crash and 4 times among restarts, besides those that the judge allows.

The judge's `cannotBeShown` allows open bugs, this and U302, and not only proved limits. It is also wider than the manual: it does not ask whether a node remembered the run, and any node's loss around the read counts.
`TestRestartsGiveNoAlarmEvenToTokensWithNoRecord` runs without it, and is expected to fail.

The fix that we would build, untried:

1. A keeper validates a replica's stream only as far as that log is known to be the present run's: what the primary has shown, or what came by a connection that it has accounted for. A replica that is adrift already gives a quorum no proof.
2. A replica's fill also returns its receiver's process id. If that is not the one accounted for, the fill waits for a probe of the primary.
3. Every reader's position is then in its run's own log, and is judged as a writer's is. `Named`, `Fed`, `Retract` and that half of `cannotBeShown` go, and so does what is left of [H410](H410.md).
