# One flat record for each shard

## The problem

[Local reads](local-reads.md) were taken out because a reader had a second copy of the node's knowledge, sent as JSON. Neither the simulator nor the race
detector saw that path. By 127bfb3 the copy would have silently left out 16 unexported fields. Yet half of Tramline's reads carry a session, and a
token's rules use nearly all of that knowledge.

## Options

| Option | Why not, or why |
| --- | --- |
| Snapshots of the whole knowledge | The second copy again. |
| A record of positions, and a flag that clears with any fork, table cutoff or earlier run | Those stay in a view for good, so one failover or migration would end a shard's local reads. Not built. |
| All the rules over flat data | Losses, seizures and removed shards would all need a second form. Not built. |
| **A record of what is sure, which may always decline** | It has 16 forks, 16 ceilings, cutoffs for 96 tables, and for each of the last 4 runs the stretch of log in which every part is familiar. What does not fit shares the highest cutoff, or goes the long way. |

`board.Hit` is the node's first try too. It never refuses, and takes only tracked entries. So its answer is not merely safe: it is the very answer of the full rules,
token and expiry included, and that can be checked by comparing.

| Check | Result |
| --- | --- |
| The simulator judges each of the board's hits both ways | No difference in 3.1 million hits, over 150 seeds of each of 11 fault scenarios. Amid random faults the board gave 88% of hits, and amid long migrations 70 to 85%. |
| Made-up knowledge from a few values, 1.6 million reads | No difference. Of 30 conditions removed one at a time, this and the test of torn reads caught 29. The other, for an unread open part, matters only once such a part has been seen for 2 s. |
| A field is added to a type that the rules use | `weighed.go` lists every field. With one missing no shard is usual, and a test names it. We first thought of "unusual while it is not zero", but a zero can mean "not yet vouched for". |

A new *rule* over old fields is caught only by the first two. In a batch, a hit went from 115, 142 and 101 ns to 101, 110 and 80. Posting each view made no difference to applying the feed that noise did not exceed.

## What else changed from the first version

- **The edition now covers only rows' types and secrets.** A reload raises it, so a reader stops at its next read, and not when it notices a closed socket.
- **A reader checks the cluster's id.** Another cluster's node can take the path, as it can an address.
- **Time namespaces.** The first version refused a node whose clock reading lay outside the round trip. A slow round trip would have let an offset of up to a second pass.
  Now the reader adds the most that the node's clock can be ahead, and asks again if that took over 20 ms.

## Which reads are local

With 4 shards and 2 full copies at scale 0.08, 98.5% of tramline.yaml's reads were local, of 98.9% absorbed. In each 40,000 reads, about 360 had no entry and 190 a token that the board did not pass.
A crash and a switchover added under 20, and moving a tenth of a shard 430 in all. On two overloaded cores, proofs lapsed for about 2 s, and those reads went to the node.

Adding a column to every shard cost 27,000 reads by socket, one for each row that was read on each node. Over the 46 s that leaves 92%, in three runs.
An earlier run gave 81%. We suspected a late stream, but the logs had none. That client did not yet send its misses to its own node, which probably left half of the rows unpatched there.

## Speed

On two cores of a busy virtual machine, so trust ratios and not tails. `baseline/forty-apps.yaml` was cut to one shard, one node and four applications of 10,000 reads a second. Three runs in turn:

| k reads/s per core | Callback | Blocking `Get` | Valkey over a Unix socket | Floor |
| --- | --- | --- | --- | --- |
| Library, servers and stream | 395 (304 to 501) | 172 (138 to 175) | 95 (94 to 97) | 774 |
| With probes, decoding and fills | 162 (149 to 192) | 107 (92 to 111) | 86 (86 to 89) | |
| With triggers and tokens too | 103 (103 to 138) | 80 (72 to 82) | 85 (83 to 85) | |

By callback the node takes 0.08 cores, keeping the shard included, and the library 0.02. That is a small difference of two large numbers, hence the wide range.

| Nanoseconds a key, in a loop beside a real node | 60 bytes | 600 bytes | 8 KB |
| --- | --- | --- | --- |
| `GetAsync`, which allocates nothing | 390 | 620 | 1,620 |
| `GetManyAsync` of 10 | 400 | 560 | 1,500 |
| `Get` | 480 | 1,150 | 5,710 |
| `GetMany` of 10 | 510 | 1,120 | 4,910 |
| `Get` in a session with an empty token | 530 | 1,280 | 5,750 |
| `Get` and `Decode` | 1,690 | 2,920 | 11,890 |

Those are of one run. Not clearing a kept row before copying it then took 10 to 14% off `Get` at 8 KB, in three pairs, and nothing measurable at 600 bytes.

**Blocking `Get` misses its target:** 1.8 times Valkey, not 2.5. It costs an application 3.3 µs a read more than a callback does. In a profile of 152 samples, all of `Get` takes 2.6 µs, of which 0.7 is the allocation.
So most of the difference lies outside the library, where the bench hands each read to a goroutine. The `null` system, whose time is subtracted, does not. We tried nothing against that.

Three reads in a row took 6 to 7 µs at p50, and 8 to 11 with rueidis's own cache. The p99 was 1.9 ms against 1.2 to 1.6, 8 s after a cold start.

### At ten applications to a node

The two cores above were so full that the generator ran late, which hides wake-ups. These are the better figures: a quarter of `forty-apps.yaml`, 100,000 reads a second, on seven cores, in three runs in turn.

| | Callback | Blocking `Get` | Valkey over a Unix socket | Floor |
| --- | --- | --- | --- | --- |
| Servers; library, in cores | 0.08; 0.47 | 0.08; 0.89 | 0.40; 1.16 | 0.04; 0.06 |
| k reads/s per core | 182 (181 to 197) | 103 (96 to 139) | 64 (63 to 65) | 930 |
| With probes, decoding and fills | 153 | 94 | 61 | |
| With triggers and tokens too | 105 | 73 | 59 | |
| p50; p99, in ms | 0.54; 1.4 | 0.61; 1.9 | 1.5; 3.5 | 0.51; 1.0 |

So the ratios are 2.85 and 1.6, short of 3 and 2.5. Of a callback's 4.7 µs, a profile finds 1.7 in the read and 0.2 in commits. The rest is not accounted for.

Giving a shared partition huge pages once it has 256 KB showed no gain: the applications took 1.18 and 1.42 cores, against 1.36 in the one run without it that warmed up.

With four nodes and two copies only half of all reads are local, and the ratio was 1.25. The comparison's table now shows that share.

## Losing the local node

`lost_s` in `faults/local-node.yaml`, with no violation and no refusal in any run:

| Machine | Paused | Killed | Restarted |
| --- | --- | --- | --- |
| 16 lightly loaded cores, 2 full copies, 25,000 reads a second | 0.001 | 0.004 | 0.003 |
| 14 crowded cores, 4 nodes that each hold half, 10,000 reads a second | 0.18 | 0.085 | 0.036 |
| 2 overloaded cores, where the generator sent 1% of calls over 50 ms late | 1.0 | 1.7 | 0.64 |

None ran at 70% of capacity.

## What testing found

An outside check of recorded requests, with a local reader on each of six nodes, found no wrong answer. It did catch a reader whose clock was set back by 1 s. The bugs were around the record:

| Bug | Fix |
| --- | --- |
| Hits are reported up to 0.2 s late. A reload that removed their table meanwhile made the node panic. | The meter ignores a table that it does not count. |
| Callbacks that each started the next read grew the stack without end. | One asynchronous read in 512 looks at the stack, and goes to the node if it has over 1,000 frames. That costs 11 ns a read. |
| At 1,024 readers the node hung up on every new connection, misses too. | Readers have their own count, and a refusal. |
| A node that stopped removed its successor's socket. | It removes only the file that it made. |
