# First probes: after a promotion, and after a start

## The problem
At [the real size](where-the-time-goes.md) a lost zone refused 1.2 to 3.4% of reads, nearly all in its 21 failovers. A shard's last proof expires 2 s after the promotion, and the next came up to 3 s later.
[A restart of all nodes](full-restart.md) waited for first probes too. On an idle machine, a failover's `lost_s` had also risen from 0.006 to 0.018.

There were three causes: a probe's round trips, the held writers' own polling, and keepers that [let go of their shares](bugs/forked-shares.md).

## The rig
One shard's three members share two cores with 80 writers, and are 15 ms from two nodes. The rig kills the primary, promotes a replica, and later restarts both nodes.
Its figure is the greatest age of a node's horizon. So it shows the gap between proofs, and not a lack of fills.

    go run ./internal/lab/proofgap -cpus 2 -writers 80 -runs 8 BEFORE AFTER

## Round trips
A trace showed that each statement also waits for the crowded server's processor: one of 0.2 ms took up to 120 ms. So fewer round trips gain more than the distance explains.

Each row adds to those above it. The round trips are counted for a replica on its first timeline, with the login. The times are medians of eight runs in turn, with the worst.
**The machine's load average was 140 to 190,** so only the first two steps are clear of the noise.

| Change | Round trips: first probe; after a promotion | Failover, s | Start to first horizon, s |
| --- | --- | --- | --- |
| None (d043d1c0) | 27; 21 | 2.65 (3.35) | 1.32 (1.51) |
| Buckets, notes and tickets are loaded by one `postgres.Batch`, in two round trips | 18; 9 | 1.62 (3.77) | 1.18 (1.37) |
| The admission, the sign, and the looks at writers and slots leave with the probe's own queries | 14; 8 | 1.12 (3.26) | 1.01 (1.15) |
| A probe that meets a promotion reads the member as a primary at once, and a new session knows the role | 13; 7 | 0.97 (2.79) | 0.96 (1.22) |
| The session's first statements share round trips, and a smaller one checks for the set-up | 11; 7 | 1.11 (1.35) | 1.12 (1.39) |

With one core and 120 writers, the median of six runs was 3.06 s before and 1.56 s after. There the writers' logins and first writes alone take 2 s of the core.

**Order.** A batch sends each query as a message of its own, so each is still its own transaction, and the server runs them in the old order.
One string of statements would not do: `age()` keeps its reference for a whole transaction, and the catalog's caches are renewed when one begins.
What the set-up may lack is asked in the second round trip, since a guess would put errors in the member's log.
The slots are now read just before a sample's positions, not after them. A slot that is past those positions is still left out.

**The server's CPU** for the probe after a promotion fell from 28 to 21 ms, by two readings fewer, in one run each.

**Wrong guesses.**
- We expected much from not reloading the buckets after a promotion. Their eight queries take 1.4 ms in a warm session, so the rule stays that a new timeline reloads all.
- To plan one heavy statement less at the start saved 7 ms there, and the next statement took about as much longer. Most of a first probe's 60 ms is the new backend filling its caches.
- We suspected the rules of [TKT5](bugs/TKT5.md) and [brief-connection](bugs/brief-connection.md) of the higher `lost_s`. No read was late at the crash, which is when they act.

## The held writers
One run in five still took 1.7 to 2.8 s. In the traces of two, single steps of the probe took up to half a second each, until the admission.
A writer that waits for the admission looked for a keeper every 20 ms, through `pg_locks` and `pg_stat_get_activity`. That took 156 ms of CPU in its 2 s, so 80 writers want about 6 cores, and starve the probe that would end their wait.

No node can lighten that, so this is the one change to the set-up's SQL. The first held writer looks as often as before. The others look every 0.4 s, and between looks only read the sequence in which any of them records the admission.
If the first gives up, a writer may thus wait up to 0.4 s longer. Every writer still looks on arrival and at the deadline.

| 24 runs each, in turn, at a load of 90 to 190 | Median | Over 1.4 s | Worst |
| --- | --- | --- | --- |
| Every writer looks every 20 ms | 1.04 s | 5 | 2.78 s |
| Only the first does | 0.96 s | 0 | 1.35 s |

We first dropped this after four runs, which had shown no gain. The gain is all in the tail.

## Dropped: a quicker pace
Both are in 558670b7, with tests.

| Idea | Failover; start, s |
| --- | --- |
| Neither | 1.11; 1.12 |
| For 3 s after a start or a promotion, a keeper with no proof asks every 20 ms, not every 100 | 1.11; 0.98 |
| That only while two members answer, and a promoted member's next probe waits for the write that names it, so that it can carry the admission | 1.29; 1.06 |

Neither stands out from the noise. Waiting reads already urge most of those probes, and the replica's own login and catching up take longer than they do.
With both, seed 15 of `TestUnchangedKeysOutliveAZoneThatTakesBothStreams` missed for 0.1 s, and none of 1,999 other seeds did. Its scout was started anew for a node's earlier position. Without them, 2,000 seeds passed.

## What is left
- Under a quorum, no proof can be used until a replica has logged in to the new primary and caught up. It first streams its last segment again, which took up to 0.9 s in the rig.
- After a start, the first proof came at 0.5 s and the stream at 0.8 s. A stream's start is about 15 round trips.
- Each writer's first write on a new primary takes 14 ms of CPU.
- None of this has been timed at the real size.
