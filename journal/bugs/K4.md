# K4: A lost write can get no LOST (an assumption where the log cannot be read)

[A look-back](../look-back.md) at the physical log has closed the last open history: a copy passes a token out of the nodes' reach, and crashes or is promoted.
`TestACopyThatPassesATokenOutOfReachAndCrashesIsReported` and `TestACopyFromAfterTheLastKnownCommitIsReportedToAWriterWithNoRecord` got the older row on real servers without it.

## What is assumed

Nodes run throughout. They last see run A at 500, and a session has read a commit at 400, past A's last record.

| Nothing is lost | The read is lost |
| --- | --- |
| A writes on to 600, and crashes. | A copy of A from 100 takes its place out of their reach, writes only uncached tables up to 600, and crashes. |

B recovers to 600 in both, with the same notes, and a later write may have put the row's old value back. Only the log differs.
If scouts are not allowed, or B's recovery has removed the file with 400, nodes see the same. To say `LOST` would be to say it after every such crash.
So they keep the token if B began [near](../look-back.md) 500, on either side.
With scouts, and a `wal_keep_size` of a few files, that leaves only a node that first saw A after the place where B began.

A second reader (a model) found no other trace in this pair, but [a copy that ended far short of 500](early-copy.md) was kept too.

The variant "without scouts, if it ends near" of the first test breaks this assumption.

## Before the look-back

The notes of [D208](D208.md) and [recorded tokens](../recorded-tokens.md) have since closed most of this. The last history was a copy from the middle of a run that is restored, writes only uncached tables past the token, and crashes, all unseen.
`TestARestoreFromTheMiddleOfARunAndACrashThatNoNodeSawAreReported` was expected to fail, and passes.

For tokens with no record the rule is now that a crash or a promotion may have been of such a copy. Past its last record, a run is kept only if some node heard its keepers from that run's last answer to the next one's first (`Watched`).
`TestARestoreThatLooksLikeACrashIsReportedToAReader` was expected to fail, and passes. The cost is a needless `LOST` for those tokens after a crash or failover that no node watched, as in a power cut of nodes and database. That failed 2 of 400 seeds before the judge allowed it.

A node that remembers nothing now gives `LOST`, so the flaws `hearsay` and `accounts` hide no loss. Their histories now show the needless alarm.

A note also names the base backup that made its data directory. If that changes with no promotion, the run was a copy's, whoever watched.
`TestABaseBackupThatPassesATokenOutOfReachAndCrashesIsReported` fails without that. A snapshot has no label, a promoted replica has its own, and only a superuser's set-up can read one.
The files' times of change would show some snapshots, but `chown` sets them too, as Kubernetes may at each start.

An upgrade leaves no sign of a recovery just before it. A tester (a model) got an older row so, from a restarted node with no etcd. The last run before an upgrade is now kept only to its record, if no node remembers it.
That gives such tokens a needless `LOST` after a clean upgrade, so that check of `TestACleanUpgradeLosesNoWrite` is now an expected failure. `TestARestoreAndAnUpgradeAreReportedByANewNode` fails without it.

That left snapshots and promotions: nodes run throughout, and cannot reach the copy until it has crashed. They see a primary fall silent, and return recovered with more log. So they do after every crash under load, which must give no `LOST`.

The rest of this page is from before both.

## Found by
The manual listed it as an exception.

## How it showed
After a restore or a failover, a session got the surviving row silently, in four listed cases.

## Cause
PostgreSQL keeps no record of a restore that keeps the timeline. What nodes had seen ended with them, and tokens shed old positions.

## Fix
Closed:

- A restore that is first seen after a checkpoint. `pg_last_wal_replay_lsn()` says where a recovered primary began. A crash can tear a record, so a position at a page boundary is spared.
- A node that starts later. Nodes pass on the runs that they know, through the keepers.
- A restart of all nodes. etcd keeps [an account of the runs](../runs.md), which holds whatever the primary has done since.
- An unknown run whose position a known one wrote.
- A restore or a lossy failover under a quorum: see [N29](N29.md) and [N30](N30.md).
- A loss before an upgrade, and a dump into a server with a longer log, which passed for an upgrade. The badge's row keeps its table's oid and its `xmin` only through `pg_upgrade`.

Open, as listed in the manual:

- A position that has left the token. To keep one for each shard for ever would close it, but tokens are promised to empty.
- A restore that no node saw, and of which the server has no trace. It answers every query as it would after a restart, and a restart must give no `LOST`.
- A loss that only a node without etcd saw, once that node restarts.

Why these were not closed:

- *A node that keeps nothing.* A shard is emptied and removed. In one history it had lost the token's write, and in the other a later write put the old value back. The shards that are left have the same rows and claims.
  Likewise a shard that is recovered to before its set-up is just what a second store would be that was made from that backup, and a session may span those two.
- *A failover that no node saw, on a shard that is then removed.* The last account has epoch 3, and the token, for the whole shard, has epoch 3, a higher timeline and a later position. Either that failover came first,
  had a move and was undone, or it came after the last move and lost nothing.
- *A position that has left the token.* Two sessions have empty tokens, and only one of them made the lost write. Their reads are the same bytes, and only one may get `LOST`.
  The only cure is a token that never empties, with a part for every shard that the session ever wrote to. A restore can go back any distance, so no time limit will do, and one position for several shards gives false alarms.
  **That was built, and failed.** A settled part lost its key and stayed. A session that has written on 64 shards then carries 3,509 bytes for ever, so three overlapping responses' cookies pass nginx's 8 KB.
  It also broke the promise that tokens empty, and three tests of it.
- *A restore that leaves no trace.* Take one history in which the token's write is restored away and the log grows back, and one in which the server only restarts. The same later statements can leave both with
  the same positions, timeline and start time. The row tells nothing, since in the second history a later write may have put the old value back. Only a record in the store would differ.
  The WAL is recycled, and a crash discards the statistics. Nodes write nothing, and `freshet.token` is also called in read-only transactions. The triggers could write such a record: see below.
  With `track_commit_timestamp = on`, the server keeps each commit's time until vacuum has frozen it. **A prototype of that was built, and not kept.**

The prototype was a script beside an unchanged node. After each write it noted `pg_last_committed_xact()`, since `freshet.token` is called once its own transaction's id is gone. It later asked the primary for that transaction's time.
Another time, or none, meant a loss, unless the id was older than the oldest that the server tracks. Each history ran once on PostgreSQL 18:

| History | The write | Freshet | The prototype |
| --- | --- | --- | --- |
| A restart, or a crash | kept | row | kept |
| A restore, as much log again, and a restart, all unseen | lost | older row | **lost** |
| An unknown copy brings it back ([returned-log](returned-log.md)) | kept | false `LOST` | **kept** |
| That unseen restore, and then `VACUUM FREEZE` of all databases | lost | older row | forgotten |
| The freeze alone | kept | row | forgotten |
| Another session commits with `synchronous_commit = off` before the note, and then a crash | kept | row | **falsely lost** |
| The setting is off for one run of the server | kept | row | **falsely lost** |
| `pg_upgrade` from 17 | kept | row | **falsely lost** |

So the signal tells both open cases apart, until a freeze. But the setting is off by default, and the function then raises an error, so it fixes nothing for a user with the defaults. And as built it gave three false alarms where Freshet gives none.
Rules for those look possible: wait for the noted commit's flush, and take a missing time for no news. The second gives up each loss whose id has no commit in the new log.
With a longer token and an origin read for each token of an unknown run, that is a large mechanism for a setting that takes a restart of every server.

A token that was asked for before its write cannot report the write's loss either. It is the same bytes whether or not its transaction went on to write, and most do not, so `LOST` would be false for those.

## A second reading
A second reader (a model) checked these arguments after the set-up had got its triggers.

- **They stand** for a position that has left the token, a token from before its write, a lone node that has restarted, and an unseen failover on a shard that is then removed. In each the token has nothing to ask about, or the
  server that could answer is gone. These are now assumptions.
- **It falls** for a restore that leaves no trace. The triggers may write, so each run's first write to a cached table can note the run, and where it began, in a ring of sequences.

Commit 5f48e32 has a prototype of those notes, in SQL beside no node. Each history ran once on PostgreSQL 18:

| History | The write | The notes |
| --- | --- | --- |
| A restart, and then a crash | kept | kept |
| A second restore brings it back | kept | **kept** |
| A copy from before its run is restored, grows and restarts | lost | **lost** |
| The same with a copy from during its run | lost | **lost** |
| That, but the restored run writes only tables that are not cached | lost | missed |
| A token from a run that wrote no cached row, and a restart | kept | **falsely lost** |

It was removed, since it is not exact and would replace no rule. A mark in the token would cure the false alarm. The miss needs a record of each write, since no trigger fires in the run that should be noted.
Under `interlock: off` no trigger may fire at all, and readers' tokens name no run for sure, so all the present rules would stay. Other writes do as much as before, one read of a sequence; that was not timed.
So these losses could be made rarer, at the price of a second mechanism in the triggers, the token, the probe and the nodes. That includes a write on a twin that no keeper saw, which was not tried.

[What can be proved](../lost-limits.md) of these two is only that no rule over today's evidence is exact. They are fixable, and open.

## Cost
Each node sends its list of runs to each keeper once a second. A shard's account in etcd is written when its run, epoch or quorum changes.

## Test
`TestARestoreThatNodesSeeOnlyAfterACheckpointIsReported` and `TestNodesTellNewOnesOfALoss`. Both got the old row before the fix, as did `TestALossIsReportedAfterAllNodesHaveRestarted`. The simulator fails with the flaws `hearsay` and `accounts`.
These break an assumption: `TestARestoreOfAWriteThatHasLeftTheTokenIsReported`,
`TestALoneNodeThatStartsAfterAShardsRemovalReportsWhatItHadLost`, and the lone node of `TestARecoveryToBeforeTheBadgeWasDrawnIsReportedByNewNodes`.
