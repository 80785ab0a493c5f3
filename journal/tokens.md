# Tokens that name a run

**Problem.** A token named a timeline and an LSN, and those do not name a log. A primary restored from a snapshot
writes other records at the same numbers, and so does the second of two replicas that pick one timeline. On real
servers (`test/e2e/run_test.go`) a session whose write was lost got the surviving row with no `LOST`, and a node
that had not heard of a restore took a new write's token for reached, and returned the old row.

## What names a log

| Option | Verdict |
| --- | --- |
| Trust no number while a timeline could be reused (what we had) | A restore gives no such warning, and it can report no loss. |
| Make every token wait for a proof | Safe against the stale read, reports no loss, and costs each session read a probe. It is now the rule for tokens without a run. |
| A row in the store, written after each start | Exact, and it would outlive the nodes. But the tier may not write, and `freshet.token` would have to. |
| The postmaster's start time | Chosen. Any session can read it, the probes already did, and one run writes one log. |

The start time gives no order that we can trust, since a snapshot may be restored on a machine with another clock.
So a node trusts an LSN only for a run that it knows. Any other part waits for one proof, and is then renamed.

## How to spell it

| Option | A part for `trips:123456` | Released Go clients |
| --- | --- | --- |
| Format 1 | 33 bytes | |
| A new prefix and a new field (not built) | about 42 | Refuse it in `Commit`, `ResumeSession` and the middleware, so all would have to be upgraded before any node. |
| Run and timeline both in the timeline's 32 bits (not built) | 42 | Pass it on. But only 18 to 20 bits are left for the run. |
| The run in the timeline's field, and the timeline beside the epoch | 47 | Pass it on, and merge only parts of one run. Chosen. |

The audit, built from the released client, passed `reused-timeline`, `async-losses` and `operator` against the new nodes.

## When to say LOST

**Wrong guess: a part past the point where the next run took over is lost.** A node can apply a new run's commits,
through a replica, before it hears of that run. It then hands them out in the old run's name, and an ordinary restart
would look like a loss. A fill from a primary also reaches past the flushed log. So one bit says whether the run itself
wrote the position. Such *exact* parts are lost past the takeover, which even a node that started later can tell. The
others are lost only if the node saw that log go.

**Wrong guess: after a move, it is enough to have heard from the old shard since the read arrived.** One seed in 3,000
had a read that waited through the failover and the move. The news has to be from after the node learned of the move.

**A replica ahead of a restored primary** can be promoted, and its history then claims numbers that the restored primary
had reused. Reports now name such replicas, so that a node knows which log the fork continues.

A position that a token has shed cannot be reported, and keeping it for ever would make every token grow. That case and
the others that are left are in [guarantees.md](../docs/guarantees.md#lost-writes).

## Reads that overlap

A node lowers a position that its proof shows is not yet durable. The client applied each answer's difference to the session, so in a multi-get one node could lower
the position while another, a moment later, returned a row written there and left the token as it was. The session then read backwards on real servers. The
simulator's sessions made one read at a time, and did not run the client's code.

| Option | Verdict |
| --- | --- |
| Nodes never lower a position | One that no log reaches would make its session wait for ever, and parts of an unknown incarnation must be rewritten anyway. |
| Join every answer | Sound, but a session that is never idle sheds nothing. |
| Replace only if nothing came since the read began | The same. |
| **An answer replaces the tokens that its read was sent with, told apart by when they came** | Chosen. It needs only that an answer's token covers its request's. Four layers bound the work. |

Our first version reported a loss for ever: the answer for another key brought the lost part back. The session now filters the answers that were under way.
With the old rule the simulator's new history fails at its 33rd seed.

The difference also took time quadratic in the parts, on the goroutine that receives for everybody: a header of 28 KB stalled all reads for a second. Once that
was linear the node still took 290 ms, parsing the token at each try of 100 keys. It now shortens a token once, and refuses one of more parts than a session can have: 55 to 72 ms, in three runs on a busy machine.

## What the simulator found

It now restores shards and reuses timeline numbers. Its checker demands `LOST` across moves, and for 2 s where a rebuilt
member is promoted. Four faults were older than this work:

| Seeds | Fault | Fix |
| --- | --- | --- |
| 1 of 200 | Runs were ordered by when each was last seen, which is only a lower bound. A late report made an old run the newer, and an ordinary restart dropped the shard. | A run is later only if it answered after the node knew the other. |
| 2 of 8,000 | The reverse: a restored run passed for an older one, and its feed kept discarded rows fresh. | A report of a run in no sure order is ignored. |
| 1 of 3,000 | A late answer of the old run made restored replicas count as astray for good. | A replica that has restarted since that probe was sent may clear itself. |
| 2 of 100 | The monitor compared an entry with a fill from before the restore. | It compares within one run. |

## Moves with asynchronous replicas

Only a lost release gives wrong answers. A lost take leaves the buckets with no owner.

| Option | Verdict |
| --- | --- |
| Have nodes hear from every shard before they serve one that has failed over | Unsound, as the take may come later. It would also let a sick shard stop a healthy one. |
| A procedure that commits and then waits | The old function would have to stay, unsafe, or go, which breaks every script. |
| Withhold the epoch until a later call finds the release on every replica | Chosen. `freshet.take` cannot be called without it, and shards whose commits wait see no change. |

Our first version also withheld it where commits wait for the only replica. The test of the documented procedure failed on that.

## A transaction id that comes round again

`sqltext.Settled` took `xmax = xmin` for an upsert. `pg_resetwal` reproduces a writer with a frozen row's id in two seconds.
Dropping the case would refuse every upserted row while an older transaction is open. Asking whether the id has
ended is not enough, since it may have committed after the snapshot, and snapshots list no subtransactions. So we also ask
whether every transaction that could be its parent still runs. Rows with no recent `xmax` pay nothing.

## Cost

Median ns of five alternating runs of `BenchmarkSession` and `BenchmarkSessionAdvance`, on one core of a busy EPYC.
*Before* has the shorter tokens of format 1.

| A read whose token | Before | After |
| --- | --- | --- |
| Is empty and stays so | 2 | 2 |
| Gains a part | 62 | 74 |
| Drops its part | 99 | 70 |
| Does both | 124 | 117 |
| Keeps one part; three | 125; 392 | 69; 204 |
| Names the write that is read | 181 | 90 |
| In the client, changes | 35 | 34 |
| In a multi-get, drops a part already dropped; adds one | 143; 667 | 25; 417 |

The gains come from parsing in one pass, from copying a token that does not change, and from not writing it out just
to learn its length. A whole read costs several microseconds, so this path cannot be most of the 11 to 17% that tokens
were measured to add. We did not find where the rest goes.

Tokens sent under `tramline.yaml` at scale 0.15, in the two 10 s windows after warm-up: 60 to 62% empty, mean 22 to 23
bytes, p90 47, p99 142 to 186, longest 472. At 1d6ce85, over a whole minute: 64% empty, mean 20, p90 47, p99 141, longest 474.
