# Answering while the stream is behind

Can a shard answer 99% of its reads while its logical stream is really 5 s behind, with no write to the store?

**Under decoding lag yes, by reading keys from the physical WAL. Under replay lag, no route alone can.**
[Scouts](#scouts-built) and [fills from the primary](#fills-from-the-primary-built-and-since-replaced) were built, and the guard's queue is
unchanged. The prototypes and their output are in commit 200d1d1, under `experiments/lag`.

The prototypes' figures are from PostgreSQL 18.6 on 32 shared cores, at a load average of 75 to 240. Each is one run unless
a range is given. Routes in a row ran at once on one replica, so compare along rows. CPU times are steadier than delays.

## Real lag

A primary and two replicas, 250,000 rows of 600 bytes, and 470 single-row updates a second. The figure is the
greatest age of the route's horizon, in seconds. Hits stop at 1.9.

- *Main* is the product's stream, and *replay* the replica's own replay position, polled every 100 ms.
- *Keys* is a publication of the key column. *Parallel* is four publications that filter on `id % 4`.
- *Physical* parses heap and commit records from the replica's physical stream.
- *Column* polls an indexed `xid8` column, set by a trigger, every 100 ms.

| Cause | Replay | Main | Keys | Parallel | Physical | Column |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0.16 | 0.07 | 0.07 | 0.07 | 0.07 | 0.16 |
| One UPDATE of 238,000 rows | 1.0 | 1.1 | 1.0 | 1.0 | 0.10 | 1.5 |
| Eight COPYs, 48 million rows in all, into a table that is not cached | 0.43 | **5.0** | 5.0 | 7.7 | 0.43 | 0.46 |
| Each sender held to 2.5% of a core for 10 s, at 10,000 more rows a second | 0.14 | **3.5** | 3.7 | 3.1 | 0.06 | 0.12 |
| Each connection held to half the main stream's bytes for 10 s | 0.12 | **5.0** | 0.03 | 0.03 | 5.9 | 0.12 |
| Four sessions update 714,000 rows, 5,000 a commit | 6.4 | **6.5** | 6.3 | 6.4 | 0.34 | 6.4 |

On 16.14, without the column, the COPYs gave 4.5 (main), 3.9, 5.1 and 0.17 (physical), and the other rows but the
starved one, run at 4% only, also agreed. Creating 10,000 temporary tables delayed no route by more than 0.4 s.

The last row is mostly the experiment's own doing. With the main stream alone it gave 0.3 and 3.0 s, with keys or
physical beside it 0.3 s, and with the four parallel streams 6.7 s: replay's CPU rose from 4 s to 10.7 s. Extra
logical streams slow the replica down. The COPYs lag as much with the main stream alone (4.6 s).

| Cost to the member | Main | Keys | Parallel | Physical | Column |
| --- | --- | --- | --- | --- | --- |
| CPU at 470 writes a second, share of a core | 3.8% | 3.6% | 13% | 1.2% | 0.4% |
| Bytes sent then, kB/s | 390 | 110 | 540 | 510 | 10 |
| CPU for the COPYs, s | 10.9 | 11.3 | 45.1 | 0.4 | 0.3 |
| Bytes sent for them, MB | 4 | 1 | 4 | 802 | 3 |

The column also costs the writers: 32% more WAL for single rows, and 48% more for the batches.

## What the product did with neither

The bench at scale 0.25 on two shards, with no violation in any run.

| Lag on one shard | Refused while behind | Seconds of traffic refused |
| --- | --- | --- |
| Injected: streams 5 s late for 10 s | about 22% | 1.6 to 1.7 |
| Real decoding lag: the COPYs | 21 to 26%, for 7 s | 1.5 |
| Batches of 5,000 rows on another table | none | 0 |
| Both replicas apply 5 s late for 10 s | **100%** | **7.9** |

So the injected delay is a fair model of decoding lag. Replay lag on every replica was worse: no replica had reached a
fresh proof, the primary had no lower bound to offer, and the origin limit went unused.

## What a timely route would buy

These come from the model below, not from the bench. It has `lag.yaml`'s 31,250 reads and 1,875 writes a second and
its limit of 4,000. An invalidated entry is served until the bound runs out, and then refilled on demand.

| Knowing on time | Answered during the 10 s | `lost_s` | Fills a second |
| --- | --- | --- | --- |
| Nothing | 85% | 2.05 | 3,145 |
| Changed keys | 100% | 0.00 | 1,384 |
| Changed blocks of 12 rows | 100% | 0.00 | 2,387 |
| Changed blocks of 30 rows | 98.4% | 0.24 | 3,001 |
| Changed keys, but no member can fill (replay lag) | 60% | 4.58 | 0 |

If the lag comes from rewriting the cached rows themselves, faster than the limit, their keys are no help.

## The candidates

**Key-only stream: rejected.** The sender's time goes on decoding, not on output, so it is as late as the main
stream and costs as much again. It wins only on a thin link. It is sound as the main stream is.

**Parallel streams: rejected.** Each sender decodes the whole log, so four cost four times the CPU, and they slow
replay. They gain only where the cap is on each connection or process. The horizon is that of the slowest.

**Change column: rejected.** It was on time whenever replay was, but it cannot be sound by default.

- It never sees a delete or a key's old value. Those need a table of tombstones, which the application must write and prune.
- A timestamp or a sequence is not in commit order, so it has to be the transaction id, read from the last
  snapshot's `xmin`. That covers transactions open at the start. But a replica's snapshot lists no running
  transactions, so an old one makes each poll read everything again: one left open for 10 s turned 4,749 changes
  into 210,394 rows read.
- Its reads follow the write rate, not the origin limit: 10,000 rows a second in the starved run.
- A session that skips triggers makes an entry stale without a sign.

**Physical WAL: chosen.** It was on time in every case but the thin link, at a third of the main stream's CPU or
less. With `wal_level = logical` the records carry keys, so blocks are not needed. The price is a second decoder, of a
format that PostgreSQL does not promise to keep, and every database's writes on the link: 200 times the main stream's
bytes during the COPYs.

## Scouts: built

The prototype ran always, and ahead of replay, so it would have had to follow catalog, ownership and timeline changes by
itself. The built reader runs only during lag, names only keys, counts only as far as a probe has vetted, and ends at
anything odd. [docs/lag.md](../docs/lag.md) describes it. It is about 1,300 lines.

### What it gains

`lag.yaml`'s load on two shards and three nodes, with real lag on one shard in place of the injected delay. The builds
ran side by side on ten cores each, with `fsync` off because the disk was shared. Every run is shown, and none had a
violation. Figures are seconds of that shard's traffic, over the whole run.

| Cause | Stream's horizon, at its oldest | Refused before | Refused after | Late or refused before | After |
| --- | --- | --- | --- | --- | --- |
| Decoding senders held to 0.3% of a core for 10 s, scale 1 | 9.6 s | 1.41, 1.41, 1.40 | **0, 0, 0** | 2.04, 2.04, 1.99 | **0.012, 0.005, 0.004** |
| Eight COPYs, 64 million rows in all, into another table, scale 0.25 | 4.5 to 7.2 s | 0.48, 0.99, 0.95 | **0, 0, 0** | 2.95, 2.04, 2.15 | 2.13, 0.75, 0.60 |
| As the first, and the scout's sender held likewise from about 0.1 s after it connects | 9.3 to 9.6 s | 1.38, 1.42 | 0, 0.65 | 2.02, 2.73 | 0.02, 1.82 |
| `stream_delay`, which delays scouts too, scale 1 | 10 s | 1.49 | 1.49 | 2.75 | 2.76 |

The COPYs fill the ten cores, so the healthy shard was late too: by 1.56, 0.36 and 0.51 s before, and 1.87, 0.68 and
0.48 s after. In the first row the shard took at most 2,036 origin reads a second, where it had sat at its limit. A hit by
a scout's evidence takes about 105 ns instead of 78 (`BenchmarkHitByScout`). Any other hit never reaches that code.

### Why it is sound

| Hazard | Rule |
| --- | --- |
| A transaction wrote before the scout began | It reads from the `restart_lsn` of a stream's slot. PostgreSQL keeps all of every transaction that commits after the slot's confirmed position from there on. |
| The catalog, the ownership or the timeline changes | Nothing counts beyond the replay position of a probe that shows the facts and the history under which the scout was opened. The files and columns are read in one snapshot with the fingerprint. |
| The replica identity is changed and changed back, so an old key is not logged | The fingerprint would miss it. Any commit that held an exclusive lock on a cached table ends the scout, which says nothing until it has passed the point where it read the catalog. |
| Savepoints and prepared transactions | Keys are kept by subtransaction, and a commit record lists those that count. |
| A key or a record cannot be read | An unreadable key ends the scout if its transaction commits. An unknown page version, a bad checksum or a broken chain of records ends it at once. |
| Messages are lost, repeated or reordered, or come from both keepers | Each poll says how far the node has heard, and a piece is taken only if it leaves no gap. |
| The node's slots, facts or history change | It forgets what scouts have said. |
| A fill races a change | An entry is credited only if its key's last change is at or below its lower bound or the applied position. The node has every changed key, so the order of arrival does not matter and the fence is as it was. |
| A session goes back | The credit is a true position, and tokens are checked against it as against the applied one. |

The offsets and flags were compared with the server headers of 16.14, 17.10 and 18.6. Besides the page's version, only the
size of one part of a commit record differs. On each, scouts found exactly the stream's keys at its positions, in 3,972
commits with 122,096 keys. The simulator ran 80,000 seeds of random faults under decoding lag with no violation, and
finds each of three planted flaws within 1,000. Of four more rules, removed by hand, it missed two in 2,500 seeds: forgetting
at a fork, which now has a test of its own, and forgetting at new facts, for which no harmful history is known.

### What is left

- **A later start.** Catching up from `restart_lsn` is why one run of the third row lost. On a loaded machine a scout
  read 564 MB of cached rows in 1.3 s. If probes recorded the next transaction id, a scout could start at a recent probe and
  fall back when an older transaction commits. But a bulk load is itself such a transaction, so that was not built.
  Instead a scout stays longer after a large burst.
- **Lag just after a promotion.** A scout reads one timeline, so none can start until `restart_lsn` has reached the new
  one's first segment. With a failover in the middle of the starved run, 0.5 s of traffic was refused.
- **Changed keys** lose the scout's horizon at once, although they were unchanged up to an earlier one. Keeping that
  would save some fills, which were at half the limit.

## Fills from the primary: built, and since replaced

[A stream from the primary](two-streams.md) has taken their place. They are in commit c2c423e.

The obstacle is that a primary flushes a commit before it shows it. But a writer marks the old row first, so a row
with no `xmax` has no such commit pending. With four writers on 20 rows:

| Rows behind the flush LSN read just before | With an `xmax` | Without |
| --- | --- | --- |
| 18.6 | 9,931 of 38,380 | **0 of 146,757** |
| 16.14 | 8,265 of 32,716 | **0 of 121,435** |

So when no replica has replayed a fresh proof, the guard itself reads the flush LSN and then the row on the primary,
and takes that LSN as the lower bound if the row is *settled* (`sqltext.Settled`). The bench at scale 0.25 on two
shards, with both replicas of one applying 5 s late for 10 s. The two builds ran side by side, twice, with no violation:

| Build | Refused while behind | Seconds of the shard's traffic refused |
| --- | --- | --- |
| Before | 100% | 7.4, 7.3 |
| After | about 21% | 1.6, 1.6 |

That is what decoding lag costs: the origin limit sets the loss. The price is that the whole limit goes to a primary
that is probably busy, and that a probe of a primary takes about 0.45 ms instead of 0.33.

| Hazard | Rule |
| --- | --- |
| `xmax` is a finished lock or an abort | It counts as settled if it is older than every running transaction, or equals the row's `xmin`, as after an upsert. `pg_visible_in_snapshot` would be wrong, because snapshots list no subtransactions. |
| `xmax` may be a multixact | SQL cannot tell, so a number in the range of live multixacts must also have no unfinished updater among its members. |
| A catalog change is flushed and not shown | Most lock the table, and the fill waits. Renaming an enum label or a schema, altering a composite type and detaching concurrently do not. The probe applies the same test to those catalog rows, and a probe after the fill must find none pending and the fingerprint unchanged. |
| A catalog change shows, and no replica has replayed it | The keeper's facts describe other rows, so no fill is granted. |
| A release is flushed and not shown | No rule is needed. The new owner takes no write until the release is acknowledged, which is after the vouch. |
| A restarted primary shows what no replica has | A replica must have *received* the upper bound. Later proofs count received log, so replay adds nothing. |
| A deposed primary | A proof must follow the fill. A late replica cannot lend it the new timeline's positions, since a probe fails while the replica holds log of a timeline that it has not replayed. |
| A fill with no bound | Its key rests: 10 ms, doubling to 2 s, for a marked row, and 2 s for an absent or unowned one. |

Without the first test (`settled`) the simulator fails at seed 2 of its history, and without the catalog's (`changing`) at seed 1.

**What is left.** Absent rows are refused, since an insert marks nothing that a reader can see. Waiting until every
transaction that was running at the flush LSN has ended would cover them, but one long transaction would stop it; it was
not built. For the same reason a row with a finished lock or abort is refused while an older transaction stays open.
And `xmax = xmin` is fooled if a frozen row's writer draws the very id that created it, 2³² transactions earlier.

## The guard's queue

A model of one shard in steps of 1 ms, averaged over three seeds. Refused is a share of the 10 s.

| Policy | `lost_s` | Refused |
| --- | --- | --- |
| Plain bypass | 7.31 | 73% |
| First come, first served | 4.29 | 22% |
| Newest first, without heat | 3.75 | 29% |
| Heat, then oldest first | 2.38 | 15.7% |
| **Heat, then newest first (kept)** | **2.05** | **15.2%** |
| ... with vouches 2 ms old at birth instead of 50 | 2.03 | 15.0% |
| ... with heat halved every 30 s instead of 5 | 2.02 | 15.6% |
| ... with wants that are already late put last | 2.02 | 15.2% |
| ... refreshing 300 ms ahead of expiry | 2.05 | 15.6% |
| ... the same with spare permits only | 1.99 | 14.9% |
| ... refreshing ahead only before the horizon first runs out | 1.93 | 14.5% |
| Each key's true rate, late wants last, and that first refresh | 1.87 | 16.3% |

Even knowing the true rates gains only 9%: the limit, not the order, sets the loss. Three variants also ran on the real
bench, side by side, three times. The machine was so loaded that the healthy shard lost 2 to 9 s, so the first column
subtracts that, and the second is the one to trust.

| Build | `lost_s` less `others_lost_s` | Seconds of traffic refused |
| --- | --- | --- |
| The kept one | 2.53, 1.93, 1.46 | 1.57, 1.65, 1.70 |
| Probes every 10 ms while wants queue, for younger vouches | 2.53, 1.76, 1.54 | 1.57, 1.68, 1.68 |
| Heat halved every 30 s | 2.48, 1.70, 1.16 | 1.62, 1.73, 1.83 |
| First come, first served | 4.70, 3.04, 2.04 | 2.50, 2.79, 2.86 |

None is a clear gain. The first refresh was only modelled: its 6% would put a test on the path of every hit.

## Wrong guesses

- That a bulk update of the cached table is what makes decoding lag. Streamed as it ran, it cost about 1 s at most. Narrow
  rows in a table that is not even published cost 5 to 8 s.
- That `nice` would starve a sender. It had no effect here, so the experiment stops and continues the process by its CPU time.
- That younger vouches matter. They lengthen a vouch by 3%, and cut the loss by 1%.
- That a physical reader has to be an option in Freshet's configuration. The `pg_hba.conf` line is consent enough.
- That the fingerprint covers every catalog change that matters to a scout. It relies on the stream to notice a replica
  identity that was changed and changed back.

## A scout's limits

These add to [the manual](../docs/lag.md). [changed-keys.md](changed-keys.md) says why scouts are sound.

- Each changed key still costs a read of PostgreSQL.
- A scout does not help if the network is the bottleneck, or if replay and the primary's stream are both late.
- A scout can name only the whole table after `TRUNCATE` or most kinds of `ALTER TABLE`, or for a key that is compressed, stored out of line or newer than its row.
- It reads from the start of the oldest open write transaction. A gigabyte makes it seconds late, and past 4 GB it does not start.
- It gives up at 100,000 open subtransactions, 64 MB of keys, or a record of 64 MB, and at DDL on a primary that no replica follows.
- It reads PostgreSQL 16 to 19 on 64-bit little-endian machines. Version 19 is untested.
