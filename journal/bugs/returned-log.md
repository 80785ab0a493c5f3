# returned-log: A false `LOST` after a log that had been cut short came back (open for tokens with no record)

## Found by
An independent tester (a model), in random histories on real processes. We traced it with new ones.

## How it showed
Sessions whose writes were all there got `LOST` in 18 of 48 random histories of restores, second primaries, failovers and paused nodes. In each, an older copy of the disk had run for a while,
beside the primary or in its place, and the store had then gone back to the original log.

## Cause
The copy cut every earlier run short, and a return gave its log back to the last run at most. Nodes merge what they know by the shortest cut, so one that had been paused through the return also spread its cuts to the others.

## Fix
[Recorded tokens](../recorded-tokens.md) are judged by the log that has returned. The rest of this page is about the others.

A return used to *forsake* the runs in between: what they wrote was lost, and what they cut was given back. That took three corrections of its own.
Since 9391621 [no log comes back](../runs.md), and the writes of both logs are reported. So they are after a restart where both have records, if no node saw the segment of log before it written ([TT3](TT3.md)).

No signal could be exact in general. Let the first log and the second each be written while no node can reach the server, with a token from each at position 100, and let a snapshot that ends at 200 be restored.
In one history it is of the first log. In the other the two logs have each other's transactions, and it is of the second. Nodes have seen the same, the tokens are the same, and so are the rows, positions and transaction ids
of the restored server. Recovery has written a new checkpoint and discarded the statistics. Yet each token is lost in just one of the histories, so one of them gets a false alarm or none gets a true one.
Only a record of the run in the store would differ: see [K4](K4.md).
A second reader (a model) found that the triggers can now write one, and a prototype gave the right verdict on this history. It was not exact in others, and was removed. So this stays as a needless alarm after a restore, and not as an impossibility.

Three signals could tell narrower cases apart:

- *Commit times.* A prototype gave the right verdict on this bug's history, but needs a setting that is off by default, and gave new false alarms. [K4](K4.md) has the results.
- *The time of a copy's last checkpoint.* We read it from restored servers, and built nothing on it. A copy of a cleanly stopped server kept the time of its stop, in whole seconds, until its next checkpoint.
  A copy of a crashed server showed the time of its recovery, in a checkpoint of the same kind. The time also names no log if both servers ran at once, and a wrong clock would hide a real loss.
- *A digest of each log,* kept by a node that streamed both. That was not built. It has no bound, and needs the restored server's old WAL to compare with.

[What can be proved](../lost-limits.md) of each case is only that no rule over today's evidence is exact.

## Cost
Needless alarms after a second restore, each once.

## Test
`TestAWriteThatASecondRestoreBringsBackIsNotLost` was expected to fail, and passes. `TestARestartAfterLogThatNoNodeSawLosesNothing` has a token with no record, and is expected to fail. `TestALogThatReturnsDiscardsWhatTheCopyWrote` checks that no loss is passed over.

## The open cases, as users meet them
Writes that a restore discarded are reported even if a second restore or a failover brings them back. Until the new log has outgrown the discarded one, so can a restart that no node saw coming.
If the nodes go back and forth twice between a primary and a restored copy, so are writes from before the copy.
