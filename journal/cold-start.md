# A cold start must not hold up proofs

**Problem.** An empty node that was short of CPU could refuse every read for as long as we watched, with the origin busy and horizons 4 s old ([local-reads.md](local-reads.md#a-cold-start-at-forty-applications)).
All figures here are from a crowded machine, and show the kind of change rather than its size.

## Where the feed waited

We gave one node a shard of `baseline/forty-apps.yaml`, stopped it for 4 ms in every 5, and logged the age of each batch that left a link's queue.
Its link to itself held up to 70 batches, or 2.5 s, nearly all wants and results. A proof crosses that queue twice, as a poll and as a report. Once the horizon has run out every read misses, so the backlog feeds itself.
[Gates](overload.md) bound the reads that wait, but not the messages: a want is repeated every 300 ms, and stays in the queue after its read has been refused.

1. **Polls and reports overtake a backlog.** They join the first batch with room for their kind. A strict priority would let a bulk update starve fills, and would let reports pass results on an idle link, where the fence would then discard good fills.
2. **A guard ignores a want that a poll has overtaken by 300 ms.** The node has repeated it by then, or needs it no more.

| For 15,000 rows; one figure for each run | Oldest horizon seen, s | Origin reads in about 12 s | Refused from 10 to 15 s |
| --- | --- | --- | --- |
| Before | 4.0, 3.2, 1.3 | 34,000, 69,000, 31,000 | 100%, 34%, 0 |
| Overtaking | 0.8 | 31,000 | 1.4% |
| And old wants ignored | 0.6 | 18,000 | 0 |
| And copies paced, as below | 0.1, 0.2 | 18,000, 18,000 | 0, 0 |

The whole of `forty-apps.yaml` on 11 shared cores, with no node stopped, refused 80% from 10 to 15 s before, and 1.5% after. That is one run each, and the first got less CPU and kept its proofs, so it proves little.

A first attempt held back repeats until a later poll had been answered. It recovered only after 5 to 9 s, and could leave a lost want unrepeated.

## A slow copy

Nothing overtakes in a socket's buffers, and with full copies every fill goes to every node. So a node whose polls have gone unanswered for half a second ([now 0.9 s](real-size.md#6-fills-that-were-made-twice)) says so, and then gets only the fills that it asks for.
It fills the skipped keys when they are read, at one more origin read each.

We gave one of four nodes about 1% of a core, while the tier filled 8,000 keys a second, and asked for its status every second or so. In six runs of each:

| | Oldest horizon seen, s | Samples past 1.9 s |
| --- | --- | --- |
| Every fill sent | 7.4, 1.4, 3.9, 3.4, 5.0, 0.8 | 12, three in a row in four runs |
| Paced | 1.1, 3.9, 6.1, 2.4, 1.1, 0.9 | 3, each in another run, and one that timed out |

Refusals in the tier did not improve: 3.1 to 6.8% before, and 3.5 to 10% after. [One lapse remains](bugs/copies-backlog.md).

## Twenty full copies

`workloads/tramline.yaml` without its warm-up, with 4 shards and `--nodes 20 --copies all --cache-mb 1280 --apps 20 --local`. The target is 95% hits within 16 s. Each line is one run, and none had a violation.

| Scale; cores | `peer_round_trip_ms` | Code | First second with 95% hits |
| --- | --- | --- | --- |
| 0.1; 6 | 0 | Before | 14th |
| 0.1; 6 | 10 | Before | 15th |
| 0.25; 11 | 10 | Without pacing | 15th |
| 0.25; 11 | 10 | All three changes | 15th |
| 0.5; 11 | 0, and 10 | All three changes | None in 24 s |

At 0.1 the origin limit sets the pace: over 90% of it is used from the third second to the ninth, and 65 to 80% before. At 0.25 the generator sent 9 to 21% of its calls over 100 ms late.
At 0.5 it sent nearly all late, the cores were full, and half or more of the reads failed throughout. We did not check whether a warm tier carries that load on those cores. The real size has not been measured.

Four nodes that were all stopped for four fifths of the time or more, on six shared cores, still refused 60% after 10 s, with or without the first two changes. Their proofs went on, but permits ended before the members ran the queries.
