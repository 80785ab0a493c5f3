# Which fills a lagging shard gets

**Problem.** With its streams 5 s behind for 10 s, a shard lost 2.3 to 2.7 s of its traffic, against a target of 2.5.
Each key then needs a fill every 1.9 s, and the limit pays for about a quarter of the keys. [lag.md](lag.md) has the
earlier model, and the ways round the stream. This page is about spending the limit better.

The per-second series showed two things. Only 3,663 of 4,000 reads were used. And beside 6,200 refused reads a second,
2,100 were answered too late to count.

## Options

`BenchmarkLag` runs the real keeper and cache on virtual time, so it has none of a shared machine's noise. It has one
shard at a quarter of the main job's size, and no tokens or cold keys. Each cell is `lost_s`, as the mean of four seeds.

| Policy | Skew 0.6 | Skew 0.9 | Skew 1.2 |
| --- | --- | --- | --- |
| Heat, then newest first, at 92% of the limit | 4.41 | 2.15 | 0.32 |
| ... at 98%, in [two shares](budget-guard.md#counting-permits) | 4.35 | 2.08 | 0.31 |
| **... with a want ranked higher for its first 5 ms (kept)** | **4.27** | **1.98** | **0.26** |

```sh
go test ./internal/lab/sim -run '^$' -bench Lag -benchtime 4x
```

A fill is worth the reads to come, and one more if the read that waits is not yet late. For a key at the margin, read
every 3 s, that one read is most of its worth. The price is 5% more refusals than without the rule, since a late read
now seldom gets its answer. They are still 3% fewer than at 92%.

These variants ran on an earlier form of the benchmark, two seeds each, where no bonus gave 2.08. They differ by
constants, and were not committed.

| Variant, at skew 0.9 | `lost_s` |
| --- | --- |
| A bonus of 1.5, 2.5 (kept) or 4.5 doublings of the key's heat | 2.00, 1.92, 1.94 |
| The bonus lasts 2, 4 or 8 ms | 2.04, 1.97, 1.96 |
| The guard hears of every new reader, not only of each doubling, with a bonus of 4 ms | 1.95 against 1.97 |
| The number of waiting readers is left out of the rank | 1.94 against 1.92, with 10% more refused |

Refreshing the hottest keys before the horizon first runs out was not built. The earlier model gives it 6%. It needs a
test on the path of every hit, and would spend the limit on each stall of a second that then heals by itself.

## On real servers

`workloads/faults/lag.yaml` with 18 s of warm-up, on 20 of 32 shared cores. The other shards' loss shows the noise.

| Build | Scale | `lost_s` | Other shards | Refused |
| --- | --- | --- | --- | --- |
| Before | 1 | 2.25 | 0.026 | 46,541 |
| After | 1 | 1.95 | 0.003 | 44,514 |
| After, at a load average of about 50 | 1 | 2.62 | 0.235 | 45,032 |
| Before, side by side with the next | 0.5 | 2.21 | 0.005 | 24,040 |
| After | 0.5 | 2.08 | 0.008 | 23,331 |

A lagging shard loses two to three times as much to noise as a healthy one, because an eighth of its reads wait for a fill.

## With full copies

**Problem.** Once an application stayed with one node, `lag.yaml` lost 3.0 s where it had lost 2.0. With two copies the same build lost 2.27. Refusals had hardly risen: about one read for each fill was answered late.

`BenchmarkLag` showed nothing, for two reasons. Scouts had come to cover its late decoding, so it measured no fill at all. And its network was so quick that any order of
steps fitted in 10 ms. With no scouts, legs of 0.5 ms and hedges after 4 to 8 ms, it reproduced the gap. One seed a cell:

| `lost_s` | Two copies | Full copies, 1 application | 8 applications |
| --- | --- | --- | --- |
| Before | 2.46 | 2.79 | 2.90 |
| An entry that has outlived its proof asks the guard at once, and no owner first | 2.47 | 2.53 | 2.74 |
| ... and a want that follows another node's within 25 ms counts as a hedge, not as a second reader | 2.40 | 2.41 | 2.57 |
| ... and keys of multi-gets are timely too (not kept) | 2.41 | 2.44 | 2.57 |
| ... and timely lasts 3 ms (not kept) | 2.46 | 2.42 | 2.58 |
| The two that were kept, with a fifth of the reads passed to a third node | 2.39 | 2.65 | 2.77 |
| ... and no client counts as modest while the stream is late | 2.39 | 2.51 | 2.56 |

The hop had been there so that one fill serves all copies. The guard now keeps each result for as long as it is usable, and so answers that question itself.

The last row came from counting grants on real servers at full load: 25 to 31% went to "modest" connections at full copies, and none at two. Those were connections that only take another's
overflow, and their wants for cold keys went before the hottest of all others.

| Real servers, scale 1, 16 s of warm-up, one run each, before the last change | `lost_s` | Other shards |
| --- | --- | --- |
| The last release | 2.25 | 0.09 |
| Two copies | 2.39 | 0.09 |
| Full copies, 8 applications | 2.95 | 0.07 |
| Full copies, 1 application, three variants | 3.4 to 3.9 | 0.6 to 1.4 |

The last row is another fault: 125,000 hits and 7,000 waiting misses a second on one connection delay every shard's reads, not only the late one's.

## Wrong guesses

- That deposed primaries lost 0.5 to 1 s when three were deposed at once. With no fourth shard lagging they lost at most
  0.012, at a quarter of the scale. Beside the lag all three lost the same, at the same instants: 0.18 on a machine at a load average of 70,
  and 0.02 to 0.03 on a quiet one. It was the cost of thousands of waiting reads to a machine short of CPU. Nodes now
  visit a waiting key only when something about it is due, rather than all of them under one lock.
- That 7% more permits would cut the loss by as much. They go to the coldest keys that are served at all, and cut it by 3%.
