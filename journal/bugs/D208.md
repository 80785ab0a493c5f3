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

## The reader's alarm
Two histories gave a token of run A at 150, and a database in which B began at 100. In one A restarted at 100, and a replica brought the node B's log. In the other A wrote 150, and a copy from 100 was restored.
Nodes guessed between them, and were wrong both ways. Keepers now rule the first out:

1. A stream is validated only as far as the log is known to be the present run's: what the primary has shown, or what a replica has by a connection that the primary showed as its own.
2. A replica's fill returns its receiver's process id. Under any other than that connection's, it waits until the log is known so far, and is dropped if another run answers.
3. A reader's position is then judged as a writer's. `Named`, `Fed`, `Retract`, `broken` and `lacksWriter` are gone, and so is the rest of [H410](H410.md).

Two differences stay. A run that wrote no cached row has no note, so its readers are kept if a node watched it end. To keep them as far as a feed had shown no write failed seed 96 of the scouts' faults, where a fill was ahead. A write or a note counts against them only if it lies before the next fork (seeds 20004445 and 20004902). And a replica's bound may lie one byte into a record that a crash tore.

The cost: a replica that the primary does not show by name, as in a cascade, has its commits wait for a probe of the primary. Beside a keeper of def741c, a read just after a restart could still get a needless `LOST`. Nodes no longer run beside that release.

The judge's `cannotBeShown` is gone. What it allows now is the open [U302](U302.md), [each with its two histories](../lost-limits.md#the-alarms-that-the-judge-allows).
`TestReplicasBringNoLogOfARestartThatNoKeeperHasSeen` fails without either of the first two steps.
