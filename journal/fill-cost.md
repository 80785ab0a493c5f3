# What a fill costs PostgreSQL

**Problem.** Under Tramline's rates a filled key cost its member 220 to 240 µs. The target was 0.7 of that. We reached 0.76 to 0.79.
All figures are from three cores of a very busy virtual machine, with PostgreSQL 18.

**Profile** of the backends at `127bfb3`: 76% in PostgreSQL's own code, 7% in libc, and 15% in the kernel. The leading functions allocate memory, open
relations and initialise expressions. A batch has three statements, and the executor builds every node of each, even a subquery that a `CASE` then skips.

## Each part alone

`80127f9` has the switches. Each variant had its own backend on one replica, and they took turns. Cells are µs for a batch of one key, in three rounds of 300.
The first row always ran just after a sleep, which makes it look dearer. So the small gains may be none.

| Change | µs | Verdict |
| --- | --- | --- |
| None | 305, 331, 391 | |
| Read the server's start and the database once a session | 264, 304, 347 | Kept |
| Describe only the lookups | 270, 299, 346 | Kept |
| `EXISTS` for children, in place of a digest of none | 264, 291, 337 | Kept |
| Those three | 239, 264, 312 | |
| Check the key by `pg_describe_object` | 267, 287, 334 | Settling made it needless |
| No check for dead indexes, as a bound | 239, 269, 311 | The largest |

## Having a check without paying for it

| Option | Verdict |
| --- | --- |
| Check in a second round trip, after an absence | Not built: absences would be slower. |
| Fail an absence when the table's sign has changed | Not built: each `ANALYZE` could cost a retry. |
| A function in the set-up | Not built: absences would still pay. |
| **Let the planner remove the checks, until the table is invalidated** | Chosen. `'now'` is fixed at parsing, so `CASE WHEN 'now' <> <the time of preparing>` folds away, and comes back when the server parses again. |

A connection *settles* so after 16 batches, in two round trips after it has answered the last. Alone, that gives 0.77 to 0.80. It replaced the
[sign of wide tables](partitions.md), and its two statements. A plain table's check for children stays in every batch: `INHERIT` takes no lock that a lookup waits for, and its commit shows before its invalidation is sent.

## Measured

`freshet bench`, with tramline.yaml's rates for one shard, two nodes, 12,000 active rows and 8 s, in turn. The cores were saturated.

| | `127bfb3` | Now |
| --- | --- | --- |
| µs a key | 220, 230, 220 | 172, 182, 168 |
| Own write's p99, ms | 46, 43, 45 | 37, 39, 47 |

A fourth pair, 243 and 142, is left out because another benchmark shared the cores with its second run.

`go test -run '^$' -bench Cost ./internal/postgres/fill`, in the backend's µs for a batch of one key:

| | `12d0709` | Now |
| --- | --- | --- |
| Found | 186, 180, 149 | 94, 96, 84 |
| Absent | 171, 129, 170 | 113, 82, 91 |
| A key of a number and a text | 175, 110, 145 | 90, 89, 60 |
| 16 kB, out of line | 190, 170, 190 | 195, 153, 168 |
| 8 partitions | 291, 333, 262 | 222, 228, 229 |
| 40 partitions | 389, 339, 237 | 273, 279, 303 |
| Through PgBouncer | 991, 862, 951 | 1117, 901, 798 |

A pooled batch gains nothing, and costs ten direct ones. It parses and plans everything, and makes all its settings anew.
`6adbcd3` leaves each part out in turn, as a bound. None is even a third, so none was built upon.

| Pooled batch | µs |
| --- | --- |
| As it is | 740, 821, 826 |
| Settings in one loop over JSON, which is sound | 722, 828, 786 |
| No settings | 574, 669, 594 |
| No identity | 724, 740, 725 |
| No `pg_locks` in the check for dead indexes | 644, 734, 712 |
| No check for dead indexes | 610, 708, 675 |
| No check of the catalog | 500, 583, 562 |

One run each of `faults/replay.yaml` and `faults/failover.yaml`, at scale 0.1 with three nodes, had no violation. All four missed their p99, so `lost_s` is mostly the machine's:

| `lost_s` | `12d0709` | Now |
| --- | --- | --- |
| Late replay's five faults | 1.13, 0.66, 0.20, 0.57, 0.39 | 1.03, 0.70, 0.38, 0.35, 0.21 |
| Crash; switchover | 0.65; 0.70 | 0.83; 0.32 |

## Three attempts at the rest

`41daebb`, as ratios to the settled batch, in random order.

| Attempt | Ratio | Verdict |
| --- | --- | --- |
| Read the bucket's claim in a subquery, not a join | 1.06, 1.08, 1.11 | Worse |
| No lateral join for the row's size, as a bound | 0.95, 0.95, 0.95 | It keeps a huge row from being unpacked. A `CASE` for each column would lose the description that shows a schema change. |
| Fold the check for children too, as a bound | 1.01, 1.03, 1.04 | No gain was seen, and it is unsound. |

Larger batches would share the first and last statements, but only by making misses wait.
