# Reading a look-up: tokens, absences, fills and permits

A read of a row rested on three things that a list lacks. Its writer can name its key. A row that was found says nothing of other rows. And every fill costs about the same.

## Tokens

A writer names `trips:42`, and does not know which lists had that row or have it now.

| Option | Outcome |
| --- | --- |
| Writers name the lists too | Not built. They would need each row's old values, and new code for each new look-up. |
| A part binds the keys of its own bucket, or of its own relation | Not built. A transaction that adds a stop may name only the trip. |
| **Every part binds a look-up, and a look-up's part binds every key** | Chosen. Tokens and clients stay as they are, since no client picks parts by key. Such reads wait more often while a shard lags. |

`board.Hit` needed no change: it already takes a token only if the entry reaches every part of its shard. Two plain tables of one relation have the same problem, and got the same rule.
With the rule off (the flaw `own-key`), the end-to-end test gets wrong lists before its first fault, and a restore is not reported.

## Absences

A list goes, or is refused, with its table's absences. With that off (`list-absence`), the same test gets wrong lists once a partition is attached.
The plan was to treat a row by `key` likewise. But its index is unique over all partitions, so no row that turns up can replace it. And the main table of a schema like Tramline's is such a look-up:
each `REINDEX` or new column would have been a cold start. It is kept and patched like a plain row. A list is not patched for a new column, but refilled.

## Fills

An index that can serve a list is not enough, since the planner may take another. These are the rows and index entries that ten fills of five rows read, of 22,000, on PostgreSQL 18.

| The rider | With a row's settings | With no sort, no bitmap and no cost for pages |
| --- | --- | --- |
| One of five, whose rows are the oldest | 170,060 | 50 |
| Has none, and another has all | 110,000 | 0 |
| Has 2,000 where five are usual, under `max_rows` | 20,000 | 60 |

The two costs of pages last for one transaction of lists, since they could change a row's index. The rest are the session's. They were not tried one by one.

**What they do not cure.** If the statistics show one row for each rider, then `(rider)` and `(rider, status)` tie for a list with a `where`. The planner took the first, and read all 2,000 of that rider's rows in each fill.
With a partial index, or with 50 rows a rider in the statistics, it read none. So the manual advises a partial index.

**The plan of an empty table.** Once an empty table or partition has been analyzed, all its indexes cost the same. The last trips took `(at)` and not `(rider, at)`, and `key: [rider, id]` took `(rider, at)` and not the primary key.
The server keeps such a plan until the next `ANALYZE`. After 199,001 inserts, one fill read all of them.

| Option | Outcome |
| --- | --- |
| Write the query so that only one index fits | Not built. It takes ranges in place of `=`, which prune no hash partition. |
| `DISCARD PLANS` each second | Not built. It hits plain tables' statements too, and a quiet connection would plan every fill. |
| **Parse a look-up's statement again after 1,000 fills** | Chosen. A new plan goes by the table's present size. Of 21 fills from the thousandth on, each read 20,000 rows before, and now only the first does. Up to 1,000 on each connection still can. |

Its cost was lost in the noise of a crowded machine: 214, 238 and 290 µs of backend time for a list of four before, and 216, 244 and 150 after.

The statement reads nothing unless the member has the index, or the moment after `DROP INDEX` would cost a scan for each fill. Where partitions have only their own indexes, it needs them all, which costs 2 to 5% with 100 of them.
A prepared statement also keeps the enum value that a `where` label stood for when it was parsed. So each result says whether its constants still print as they should.

In batches of one, a backend took 88 to 94 µs for a row (76 to 107 at c7cfb89), 87 to 140 for a list of four, and 145 to 194 for one of twenty. The machine was overloaded.

### What they cost under load

One shard at scale 1 ran `tramline.yaml` and `tramline-lookups.yaml` side by side, for 30 s after 100 s of warm-up.

| | Misses a second | Fills' backends | For each miss | Nodes |
| --- | --- | --- | --- | --- |
| Rows | 350 | 2.7 s | 255 µs | 9.1 s |
| With look-ups | 1,120 | 10.4 s | 310 µs | 16.4 s |

So the gap is mostly the number of misses, and [most of those are first reads](bench-look-ups.md). Nothing of lists is among the 70 dearest functions in the nodes' profile. Fills, probes and messages between nodes grew.

Of 89 µs for a list of four, leaving out the test of the index saved 14, the six settings 13, the test for children 5, and the sum of sizes 5. The first two were taken up, and gave far less than that.
Three builds shared each of six cores:

| | A list of four | Gain on each core |
| --- | --- | --- |
| Before | 134 to 149 µs | |
| A settled connection tests its indexes only after an invalidation | 131 to 145 µs | 1.7 to 3.1% |
| Four of the settings are made once a session | 126 to 141 µs | 2.9 to 4.0% more |

## Permits

A list pays for its bound, before the query. A share's burst is 3% of its limit, which at an `origin_limit` of 400 is 24 rows.

| Option | Outcome |
| --- | --- |
| Refuse a list that does not fit the burst | Not built. It refuses ordinary lists on a small shard. |
| Let the bucket go into debt | Not built. A keeper can die in debt, and its successor takes that second over the limit. |
| **Widen the burst to the dearest list, and slow the rate to match** | Chosen. It costs nothing while the list fits. One of the largest size allowed halves the shard's rate of fills. |

The first version left a waiting list in the queue. At 1,000 misses a second against a limit of 400, each newer row took its tokens, and it was never filled. It now keeps its turn once it has come first.

## Hits

`go test ./internal/cache -run - -bench ListsBesideRows` gave these, in ns a hit, for a row and for a list of the same length. The load average was near 180 on 32 cores, and the worst runs took up to 29 times the best.

| Rows of 100 bytes | In the processor's cache: best of 60 | Median | Among 256 MB: best of 9 | Median |
| --- | --- | --- | --- | --- |
| 0 | 62, 63 | 105, 104 | | |
| 5 | 79, 82 | 163, 132 | 465, 498 | 729, 680 |
| 20 | 112, 115 | 169, 180 | 668, 635 | 994, 982 |
| 100 | 215, 227 | 355, 494 | 1,947, 1,667 | 2,672, 2,225 |

By cachegrind, a row's hit takes 10 more instructions than the 1,290 at c7cfb89, to test for a list. Six runs of each took 1.66 to 2.02 s of CPU time before, and 1.63 to 2.16 s after.
