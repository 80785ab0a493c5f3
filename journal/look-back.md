# Looking back at the log

## The problem

A token with no record, such as a read's, was kept after a crash or a promotion if some node had *watched* it: had heard its keepers throughout. That is no evidence.
A copy from the middle of the run can pass the token where no keeper reaches it, and then crash ([K4](bugs/K4.md)). A machine that is [rolled back with its memory](bugs/rolled-back-token.md) does not even change its run's name.

The aim: a token gets `LOST` if the shard's log lacks its place, or if that is in doubt. But a restart, a watched crash and a quorum's failover must give no more alarms than before.

## The evidence that was weighed

The first four were asked by hand of PostgreSQL 18, after a plain crash and after such a copy's. The last known commit had transaction id 753.

| Evidence | After the crash | After the copy's | Verdict |
| --- | --- | --- | --- |
| `pg_xact_status(753)` | committed | committed | The copy gives the id out again. |
| That commit's time | an error | an error | It needs `track_commit_timestamp`, which is off by default. |
| `pg_last_xact_replay_timestamp()` | null | null | A recovery from a crash does not set it. |
| The `xmin` of the row that it wrote | 753 | 752 | It tells them apart with no scout, but only until the row is written again, and not for a delete. A hot row would leave a doubt at most crashes. Not built. |
| A replica that ran through | | | It speaks only as far as it was last seen, and a lone primary has none. Not built. |
| A counter that each write raises | | | A sequence logs only every 32nd value. To log each is the exact token for reads, which costs every write. Not built. |
| **The physical log** | has the commit | has another | Built. |

## The rule

A node keeps landmarks of the run that it follows, ever fewer of the older ones, and the first. When a run has begun by recovery or promotion, keepers read the log from the last landmark before that run to its start.

The landmark alone is not enough, since a copy can be from after it. But every start, stop and promotion leaves a record. So the first such record is where the old run's log ends, exactly.

| The log | The old run is kept |
| --- | --- |
| has the landmark | up to the first start or stop after it, whether or not a node watched |
| has another stamp there | up to its last record in the notes |
| has lost that file | as before, if the new run began near where the old one was seen. Otherwise up to its last record. |
| cannot be read, as without scouts | the same |

The answer is an ordinary cut of a run, which nodes and etcd already pass on, also to 0.5's nodes. `judge` gained one case, which holds a part while the answer is awaited. No case could be deleted: the last two rows still need `Watched`.

The same question is asked when a run answers on a new connection after half a second of silence. A missing landmark is then a rollback.

### Why the last two rows are not `LOST`

That would be the pure rule. Without scouts it would give `LOST` to every read past the last record, at every crash and failover.
With scouts and PostgreSQL's default `wal_keep_size`, a recovery removes all files but its last, so it would do so whenever the log had just entered a new one.
*Near* is a choice. It allows what the run was seen to write in its last 2 to 4 s, and 1 MB more, or a whole file more if the log was not read at all. It also allows a switch of files.
Fixed bounds gave [needless alarms under load](bugs/crash-under-load.md), and one in only one direction [missed a loss](bugs/early-copy.md).

## Wrong guesses

- The first version took the size of a file from the primary's answer, which the simulator leaves at zero. Crashes then counted as far away, and two of its tests gave needless alarms.
  That mistake also made the new histories pass for the wrong reason, and so hid that a restored replica could make a restore [pass for a rollback](bugs/rolled-back-token.md).
- A cut at the start of a stop's checkpoint lost readers whose token is that record's end, if no node saw the next run: 5 of 200 seeds of `TestRandomFaultsAmidCleanStops`. `Run.Interrupted` spares that one position.

## Cost

Two brief physical connections from each keeper after a crash or a promotion, and again for nodes that ask later. A read whose token is past the last record waits for them. Keepers that [do not look back](bugs/silent-keeper.md) are not waited for.

An independent tester (a model) sent 100 reads a second with such tokens through a quorum's failover, on a crowded machine. No read was refused or told of a loss.

| The failover | Slowest read with a token | Without |
| --- | --- | --- |
| 0.5 | 8 ms | 8 ms |
| With scouts | 24 ms | 37 ms |
| Without | 37 ms | 37 ms |
| With scouts, 150 MB into one transaction | 131 ms | 9 ms |

So the wait grows with the log since the last commit, and keepers give up after 2 s.

The simulator counts an alarm as needless if no shard had lost any log. Each history had 1,500 seeds from 62,000,000.

| History | All `LOST`, before and after | Needless | Seeds that the judge fails for one | Parts that a look-back's cut lost |
| --- | --- | --- | --- | --- |
| Random faults | 2,314, 2,135 | 199, 257 | 0, 0 | 0 |
| Random promotions | 5,786, 5,543 | 143, 252 | 1, 1 | 0 |
| Clean stops | 4,349, 4,158 | 1,127, 1,132 | 2, 6 | 5, in 3 seeds |

No seed gave a wrong read. The needless alarms rose, but the two runs are a poor comparison: new messages make a seed tell another story, other changes came between them, and the alarms of the first two rows came from only 47 seeds.
So a build that marked each cut gave the last column. Of the five seeds that newly fail, only 62000415 does so for a look-back.
There a replica had passed on the log of a run that no node saw, and a reader had got that position in the earlier run's name. The cut is right, and the name is not: see [U302](bugs/U302.md).

The tester then ran other seeds, from 63,000,001, on one build with the look-back on and off. The stories again part at the first question.

| History | Seeds | With a needless alarm, on and off | That the judge fails |
| --- | --- | --- | --- |
| Random faults | 3,000 | 45, 29 | 1, 0 |
| Random promotions | 3,000 | 32, 26 | 0, 1 |
| Clean stops | 1,280 | 105, 110 | 2, 2 |

So the rise in failing seeds did not recur. Of the 45 with an alarm, one had a look-back's cut: 63001281, which is like 62000415. In 19 the run had had a twin, in 24 no node had seen it or its end, and one could not be replayed on the build that showed the cause.

## Tests

`TestLookbacks` in the simulator fails with the flaws `lookback` and `rollback`. On real servers, `test/e2e/lookback_test.go` has the losses and the ordinary crashes.
