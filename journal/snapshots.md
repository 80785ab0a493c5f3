# Snapshots and causal sessions

## The problem

A multi-get reads each key by itself. With four rows in each commit and two copies on four nodes, 118 of 60,019 multi-gets showed half of a commit, and 645 of 29,673 when the rows were written 300 times a second.

## The rule

Every value already had two positions: it reflects no commit past one, and every commit up to the other. A *spanned* read returns them. Answers of one shard are a snapshot if they share a position, and package `span` decides which to read again.
The Go client runs those rounds itself, so hedging, local reads and fewer copies needed nothing new. For other clients a node runs the same code. Each answer still passes `Satisfy`, and only the chosen answers advance the session.

A causal read turned out to need no new token: every part of its shard binds it, whichever key the part names. The first plan was to drop the keys from the token. That would have rewritten the parts, and `Session.Forget` finds lost parts by their text.

## What the first rule got wrong

The simulator judges by the model's own records, and found the first four. The first three now have planted flaws, and an end-to-end test found and covers the last.

| Wrong guess | History | Rule |
|---|---|---|
| A replaced value is true up to just before the commit that replaced it. | A replica's fill is labelled one byte into the record that is being replayed. It showed the commit, beside another row's value from before. | No such label takes part. Once the feed has passed the record, the span starts at the record before. |
| The same. | A scout gives many commits as one, so the key had changed earlier. | Only a commit with a stream's stamp extends a span. |
| A timeline and a run name a log. | A lone primary flushes DDL before it shows it. One node reached that position under the old catalog, while another, or a fill, had the new rows. | The catalog is part of the log's name. No value may be ahead of its node's feed, and on a lone primary the feed's last position counts only if a row came with it, or a proof came after the entry. |
| A causal read reflects all commits that lie earlier in the log. | A lone primary showed a later commit while an earlier, concurrent one was still invisible. A fill rightly lacked that one. | The promise was wrong. It names the commit itself and those visible before, which are all that it can have depended on. |
| A reread that waits for the feed ends. | On real processes, with streams 300 ms late, other sessions' fills kept a busy entry ahead of the feed for a minute. | A fill is not stored over a tracked entry that snapshots are reading again, unless the feed is a second late. |

A move carries part of a commit to a shard whose rows do not wait for the rest. So each answer says how long ago its node heard of a change of buckets, and within 2.5 s the other shards are read under a new proof. No clocks are compared.

## Busy rows

| Option | Result |
|---|---|
| Read the stragglers at one node's one view | Not built: with fewer copies than nodes, no node has all the keys. |
| Reread by fills | 5,193 fills asked for under late decoding, against 2,241 when rereads wait for the feed. |
| Wait for the feed, and chase | Eight rows with 300 commits a second each, on six simulated nodes: at most 10, 8 and 25 rounds in three seeds. The limit is 32. |
| **A key that is read again keeps its replaced values for a second** | At most 9, 8 and 8 rounds. The simulator sends each read to a random holder, so those must each keep it. |

Rows that the stream cannot carry were the weak case: an unchanged out-of-line value made each commit an invalidation. These are the refusals of 1,206 simulated snapshots of four such rows:

| Rule | 300 commits/s | 100 | 30 |
|---|---|---|---|
| A reread takes only a kept value at its very position | 654 | 261 | 0 |
| **Or else the next kept one** | 400 | 170 | 0 |
| Also: no pause after a fill that is ahead | 381 | 293 | 0 |
| Also: fills that the feed has overtaken are kept | 393 | 325 | 0 |
| Also: rounds start afresh when a kept value is missing | 356 | 260 | 0 |

The last three gained nothing, and are in commit e91df804. A guard paces each key's fills by itself, so different keys' fills seldom fall between the same two commits. One fill of all of a snapshot's keys would end that, and is not built.
[Overlays](bugs/hot-large-rows.md) took the fills away instead, for rows that are read by their primary key. Look-ups are still as in the table.

## While a primary is down

Under `acks: quorum` reads go on without the primary. A node that starts then may learn the primary's run from no keeper, and its spans then name no log that can be compared.
With one or two of four simulated nodes restarted during the outage, 42 of 160 snapshots were refused, and none of 160 plain reads. That is open.
Two unnamed logs could be taken for one after a new proof of each, but a restore could fall between the proofs. A name of the node's own would help only when one node has all the keys.

A bypassed table has the look-ups' trouble, since each of its keys is a fill. So all three kinds of refusal need a new rule or a new kind of fill, and none has a small fix.

## Measured

On one shared machine, over loopback, once each: two quorum shards, four nodes with two copies, and three applications. No snapshot was torn, and no snapshot or causal read was refused.

`freshet bench workloads/receipts.yaml --nodes 4 --copies 2 --apps 3`, and the same with `receipts-hot.yaml`:

| Load | Snapshots | In one round | p50, p99 | Multi-gets' p50, p99 | Multi-gets torn |
|---|---|---|---|---|---|
| Receipts | 60,250 | 99.82% | 0.19, 3.26 ms | 0.17, 3.09 ms | 118 |
| 300 commits a second | 30,260 | 97.77% | 0.17, 0.94 ms | 0.16, 0.66 ms | 645 |
| The same, `--replicas 0` | 30,243 | 86.80% | 0.20, 2.40 ms | 0.18, 1.18 ms | 3,945 |
| The same, `--nodes 3 --copies all --local` | 30,198 | 99.97% | 0.08, 0.42 ms | 0.08, 0.42 ms | 65 |
| The same, with rows of 4 to 5 kB | 30,192 | 75.74% | 0.47, 68 ms | 0.42, 22 ms | 5,366 |

The first line is from a07b82f8's writers, which held their locks for a round trip. The last load did have refusals in earlier builds, while the machine had several times more work than cores.

A node's CPU time for a key, in µs, is from `baseline/cmd/hits --parts cost --rows 200000` on the same busy machine: the median of seven alternating turns, and their range.

| Way | 4 keys a call | 32 keys |
|---|---|---|
| `get_many` | 2.21 (1.87 to 2.31) | 0.69 (0.58 to 0.73) |
| `get_snapshot` | 2.25 (1.87 to 2.40) | 0.77 (0.75 to 0.84) |
| The Go client's session gets | 1.97 (1.88 to 2.61) | 0.93 (0.73 to 1.04) |
| Its spanned gets | 2.06 (1.97 to 2.28) | 1.02 (0.86 to 1.35) |
| `GET`, before and after db745023 | | 0.66 (0.55 to 0.76), 0.64 (0.53 to 0.79) |
| The Go client's plain gets, likewise | | 0.69 (0.54 to 0.83), 0.64 (0.51 to 0.71) |

`get_snapshot` first gathered its rows and then split them into the reply, at 1.11 and 1.33 times `get_many`. It now writes them at once, and the rounds have a short cut for answers that agree. Those two were measured only together.
A plain hit pays two comparisons of its mode, which the ranges cannot show.

In the simulator, 3,300 new seeds of thirteen scenarios gave 538,861 snapshots, and broke no promise.
