# Checking look-ups in the bench

A list must be its query's result at one position in the log. The bench's checker knew only rows, each of which carries its version.
A list carries none, may be empty, and stays the same through many writes. The checker may use neither the cache's code nor its tokens,
and with several generators it does not see the other writers.

## Stops that follow from the trip's version

| Option | Verdict (reasoned; only the last was built) |
| --- | --- |
| Ask PostgreSQL after each read | It knows the present, not the last 2 s, and would take the whole read load. |
| Random writes, with a copy of the table and its history | A generator could judge only its own lists. Unknown and lost commits would need rules of their own. |
| Each write of a trip takes its stops one step along a script | The stops are a function of the trip's version. So an answer can be dated to the versions at which it was true, and the rows' floors and losses apply as they are. |

The price is that a row moves only between lists of one trip, and that a write changes two or three rows where `tramline.yaml` changes one.

Nodes that were built without a rule show that the checker can fail. Each ran for 8 s, with 20 busy trips, 2,000 reads and 100 writes a second, and a late stream.

| Flaw | none | `last-edit` | `own-key` | `edit-creates` | `short-list` | `count-rows` | `edit-upper` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Violations | 0 | 1,304 | 163 | 99 | 19 | 4 | **0: not caught** |

## What is absorbed

The mix and the warm-up of `tramline-lookups.yaml` were fixed before its first run. An active trip has five keys in place of one, so first reads go on for much longer.
Counting those in the drawn calls gives the most that any cache which fills on demand can absorb, in the minute after warm-up:

| Warm-up | 30 s | 120 s, as in the file | 300 s | 900 s | `tramline.yaml`, 30 s |
| --- | --- | --- | --- | --- | --- |
| At most | 95.69% | 97.96% | 98.68% | 99.04% | 99.02% |

The first two runs, at scale 0.05, absorbed 96.4% and 96.6%, and missed the target of 97%. The replicas' index scans showed why. In 45 s on one shard:

| | `trips` | `next_stop` | `open_stops` | `last_stops` |
| --- | --- | --- | --- | --- |
| Fills | 433 | **991** | 691 | 353 |
| First reads, about | 406 | 214 | 501 | 255 |

A write of a row that failed a `key`'s `where` removed the entry, since the log does not say whether that row had held the key.
Such an entry now knows its row's primary key. The same run then absorbed 97.60%, and one shard at scale 1 absorbed 97.59%. The machine was crowded, so these runs say nothing of latency.

Look-ups make a cold start longer. That shard refused reads for about 55 s, and took 70 s to absorb 95%.
