# The baselines, and how they were tuned

A ratio against a weak peer says nothing. The two baselines in `baseline/` get every saving that we
could find for them, including Freshet's main one: callbacks, and one system call for many reads.

## What they are

| Part | Choice | Why |
| --- | --- | --- |
| Fills | A lease on a miss (`mg N`, or `SET NX`), stored by compare-and-swap (`ms C`, or `SET IFEQ`) | One origin read for each miss, with no Lua |
| Changes | One updater process replaces entries in place | Deleting would add up to a refill for each write: 2% of reads, which is more than p99 has room for. Not measured |
| Versions | The row's `rev`, compared by the updater before it swaps | memcached 1.6.18 does not let a caller choose the CAS value |
| Stream | One replica of each shard, which also serves the fills | A fill cannot be older than a change already applied, and a crash of the primary leaves both alone |
| Sessions | For 2 s after a write, the session reads that key from the primary; what it reads from the store becomes a floor | No extra statement at commit. It absorbs about 0.6 points less than Freshet |
| Origin limit | A token bucket for each shard, in the client | Exact only because the bench has one client |
| A lost server | Its keys move to the others, cold, and move back, cold | Four servers hold one copy |

They have three advantages that Freshet does without: a version column, a single client process, and
no proof of freshness. They also keep one copy of each entry, and read one stream for each shard,
where Freshet has two of each. PostgreSQL's CPU time is counted for no system.

## Tuning

These are single 8 s runs of tramline.yaml at scale 1, after 22 s of warm-up, on a 32-core machine
shared with other work (load average 85 to 160). Only runs in the same group were made at the same
time. They show which way a setting moves CPU time, and their latencies mean nothing.

| Group | System | Change | Servers and stream, cores | Client and bench, cores | k reads/s per core |
| --- | --- | --- | --- | --- | --- |
| | rueidis | auto-pipelined, `MaxFlushDelay` 1 ms | 0.57 | 2.46 | 41 |
| | valkey | one `MGET` each 1 ms | 0.61 | 1.55 | 58 |
| | freshet | defaults | 1.01 | 1.02 | 62 |
| A | memcached | one batch each 1 ms | 0.62 | 1.00 | 77 |
| A | memcached | stream read, and fills stored, every 8 ms | 0.58 | 0.99 | 80 |
| A | memcached | and GOMAXPROCS 4 in the client, not 32 | 0.59 | 0.74 | 94 |
| B | memcached | and a batch each 2 ms | 0.63 | 0.87 | 84 |
| B | freshet | the same client settings, GOMAXPROCS 1 in the nodes | 1.18 | 1.01 | 57 |
| C | valkey | the same client settings | 0.48 | 0.88 | 92 |
| C | null | the bench alone | | 0.57 | |

Four threads in the client became the default for every system. The longest delay that keeps p99
within 5 ms depends on the machine, so it is part of a system's name and the table picks the best.

memcached's own cost, in µs a key at 60 keys a batch (medians of five):

| Server | `mg v c N2` | `mg v` | one `get` |
| --- | --- | --- | --- |
| default, 20 requests an event | 2.88 | 2.97 | 2.31 |
| 2,048 requests an event | 2.43 | 2.34 | 2.31 |
| and no LRU threads | 2.37 | 2.17 | 2.20 |

Taking the lease in the read costs about 5% and spares each miss a round trip, so it stays.

## What they took over from Freshet's client

When [the client](client-batching.md#the-main-job) learnt to sleep on its own thread and to share gets, so did they.
One goroutine now writes to all servers, sleeps once and collects the answers, and reads of one key share a request.
Valkey's batched `MGET` bypasses rueidis, which allocates each value. The price is that one silent server holds up
the reads of all, for up to a second. The gain was within the noise between series, and is not claimed.

## The library's share

The figure that matters leaves out the generator, the writers and the checker, which share the client's process.

| Method | Freshet's library, cores | Verdict |
| --- | --- | --- |
| **The process less a `null` run of the same series and threads** | 0.89 | Treats every system alike, and needs no list of functions |
| Samples whose stack is in the library, all of `Commit` included | 0.73 | 19% of all samples are in Go's scheduler, with no stack to say whose |

Both are for one run, at a `Linger` of 500 µs under `perf`. Subtraction charges a library for the cache misses of the
bench's callbacks, which `null` runs on the pacer's own core. So it errs towards a ratio of 1.

In one series of single 4 s runs, at tramline.yaml's rates with a twelfth of its rows, `null` took 0.49 cores:

| System | Library, cores | Servers and stream, cores | p99, ms | k reads/s per core |
| --- | --- | --- | --- | --- |
| `freshet@400us` | 0.55 | 0.73 | 2.3 | 98 |
| `freshet@2ms` | 0.36 | 0.55 | 4.9 | 138 |
| `valkey@2ms` | 0.36 | 0.37 | 3.0 | 171 |

The libraries cost the same at the same delay. At 3 ms both baselines still keep p99 at 4.0 ms, so a comparison must offer them that.

## Wrong guesses

- We expected rueidis to be the peer to beat. A small batcher in front of it took 0.9 of a core off
  the client, and with that the baselines were cheaper than Freshet, not twice as dear. The table
  shows both ways of using it.
- Asking every 250 ms who the primary is broke read-your-writes three times in one switchover. The
  client now takes the primary from its last commit.
- Admitting origin reads before their queue let a stall send 4,500 in a second. They are now
  admitted as they are sent.
- The bench's own cost is not a constant: idle Go threads spin, and `null` took 1.14 cores with 32
  threads against 0.57 with four. Subtract it only within one series, on a quiet machine.
- Valkey once hit only 79% on one-node.yaml. The guess was that preloading outran its leases, so preloading now
  repeats until a pass misses nothing. But a single pass later hit 100% too, so the cause is not known. A run through
  `rueidis` on a starved machine showed 71%, all of it from refusals. Use `valkey`, whose callbacks match Freshet's.
- The `rueidis` baseline keeps its rows without copying them. When its retries went through the new batcher, it
  kept rows that were only lent, and the checker reported 17 that were never written.

## Under faults

At scale 0.1, with one shard's stream 5 s behind, memcached broke a promise 9,698 times and Valkey
10,275 times, and Freshet never. Neither baseline broke one through a crash of the primary or a
killed server, and in its quietest runs Valkey lost 0.017 s and at most 0.038 s to those. Losing
servers shows in the origin instead: 95.2% absorbed over the run, against Freshet's 98.7%.

## Not tried

rueidis's client-side cache, whose hit rate in the bench's single process would not be a fleet's;
Valkey replicas; and a baseline that watches its lag and bypasses the cache.

## Copies, a client's cache, and lag

Full copies and local reads have their own rivals, so there are two more baselines: Valkey with replicas, each application reading one, and rueidis with its own cache.
In both, one application can read an older copy than another has read. Their sessions therefore note the version of every hit, which the others need not.

The baselines used to serve whatever they held however late the stream was. That cost them nothing under lag but the checker's violations, so their `lost_s` could not be compared.
They now keep the bound as a careful team would: the updater passes on the time of the last commit, and a client reads the primary while that is too old.
Under a delay of 4 s, memcached and both new baselines then had no violation, in one small run each. A dead primary also stops their marks, as it would stop a heartbeat row.

## Applications as processes

With all applications in one process, they share Go's scheduler, so one wake-up serves many of them, and rueidis's own cache sees all their reads. Real ones share nothing. So each is now a process, with its own share of the writes.

| Question | Choice |
| --- | --- |
| How do a baseline's processes keep one origin limit? | A counter in shared memory, which costs them nothing. To divide the limit by 40 would refuse misses that a real fleet with a shared counter would serve. |
| How do tokens and triggers show? | The writers' backends are timed, less those of `null`. The peers' store has no interlock. |
| Faults? | They stay in one process, since a failover's writes pass through the sandbox's gate. |

At 40 applications and 400,000 reads a second, the generators alone now take 4.6 to 5.0 cores. The main figure subtracts that, so an error of 0.2 cores there weighs most on the cheapest client.
