# One holder for a slot, or two

**Problem.** When a node dies or freezes, it takes about 2.5 s to remove it ([membership.md](membership.md)). With one holder,
its slots have no server for that long, and then start empty. A second holder doubles the memory.

The patches, workloads and scripts are under `experiments/` in commit 2fe3823, and apply to 57cfe53. Runs had
4 shards, 4 nodes and PostgreSQL 18, at scale 0.1 (12,500 reads and 250 writes a second) unless stated. The variants took
turns on 32 shared cores at a load average of 19 to 125, so trust counts over times. A cell lists every run.

**Options.** Two holders (today), or one (`one-holder`). Both keep two keepers for each shard. One node is paused
for 6 s. Later another is killed, and restarted after 8 s. No run had a violation.

| | Two holders | One |
| --- | --- | --- |
| Entries' memory after warm-up, MB | 31.2, 31.6, 31.7 | 16.2, 16.1, 16.0 |
| Nodes' resident memory, MB | 272, 261, 267 | 232, 230, 233 |
| Nodes' CPU over 42 s, s | 17.4, 22.3, 23.2 | 17.8, 24.4, 24.4 |
| Absorbed | 98.73, 98.76, 98.74% | 93.94, 94.40, 94.41% |
| **Pause:** reads refused | 43, 37, 41 | 7,275, 6,344, 6,343 |
| `origin_rise`, points | -1.0, -1.1, -1.0 | +0.9, +0.8, +0.8 |
| `recovery_s` | 0, 0, 0 | 1, 0, 0 |
| `lost_s` | 0.044, 0.010, 0.157 | 0.80, 0.72, 0.71 |
| **Kill:** reads refused | 0, 0, 0 | 9,129, 7,809, 7,812 |
| `origin_rise`, points | -0.2, -0.2, -0.2 | +1.5, +1.6, +1.6 |
| `recovery_s` | 0, 0, 0 | 0, 0, 0 |
| `lost_s` | 0.014, 0.003, 0.003 | 1.97, 0.87, 0.87 |

A node fault affects every shard, so `others_lost_s` is 0 by definition and cannot expose the machine's noise. The 1.97
includes a stall in which the generator itself fell behind. Most of the 0.157 fell in one second, 3 s into the pause; whether
that was the node's removal or the machine is not known. `origin_rise` is negative because the cache was still warming.

One holder wins when memory is short. With a quarter of Tramline's memory and no fault:

| | Two holders | One |
| --- | --- | --- |
| Entries' memory, MB, of 25.6 | 24.2, 24.2, 24.3 | 16.4, 16.5, 16.3 |
| Absorbed | 98.32, 98.27, 98.35% | 98.66, 98.64, 98.63% |
| Origin reads in 15 s | 3,166, 3,268, 3,102 | 2,524, 2,557, 2,567 |

```sh
experiments/build today one-holder
experiments/run nodes VARIANT ROUND; experiments/summarize nodes    # and the same for tight
```

**Choice.** Two. Twice the entries' memory turns thousands of refusals into none for a kill, and about 40 for a pause.
With 20 nodes a lost node holds a fifth as much of the traffic as here, so one holder would lose less, but still all reads
of those keys for seconds.

**Wrong guesses.**

- The refill looked like the main cost of one holder. Nearly all refusals came in the first 3 s, before the node was removed.
- Two holders do not make a pause free. The 40 refusals all come in its first second. They are probably misses on a shard
  whose guard was the paused node, since a successor needs 1.5 s ([budget-guard.md](budget-guard.md)) and a read has 1 s.

**Not built.** One holder with a client that turns to any other node, which reads through to the origin. That would
turn some refusals into origin reads, up to the limit.

## One refuses, and the other hiccups

A tour refused 57 reads in the tenth of a second when a partition from the other nodes healed, and an earlier one a single read during it. The node that was cut off had refused them,
as it should. The client returns a refusal when the other holder is silent, so that a read does not wait out its deadline on a dead node. But a node counts as silent
after 3 ms, and we take the healthy one to have been that busy with what the partition had held up. A scripted pair of nodes showed it 3 times of 3.

| Option | Cost |
| --- | --- |
| Return the refusal at once | A hiccup of 3 ms fails reads that have most of a second left |
| Always wait for the deadline | With a frozen node and a lagging shard, every refused read holds its caller for 1 s. Not built. |
| **Return it once the silence has lasted 32 hedging delays** | About 100 ms for refusals in the first moments of a freeze, and nothing after |
