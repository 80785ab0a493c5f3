# Where a node's CPU time goes

**Problem.** A pipelined hit costs a node well under 1 µs, yet on the main job the nodes spent about 10 µs for each
read, twice what memcached and its updater do. Larger client batches and smaller rows changed little, and one node
with no misses and no peers needed a sixth as much for each read. So the cost was not in the hits.

## Fewer packets (`fe6fe96`)

Messages leave on the thread that made them, those that nobody awaits share a packet, the stream is read in batches,
and all nodes follow the first keeper while it is well. That saved 11% (12.2 to 10.8 CPU seconds, one run each), and
left about 5,000 thread wake-ups a second in each node.

## One thread (`f9c5da9`)

Every peer, probe, stream and timer had a goroutine, and so every packet woke a thread, which often woke another.

| Option | Result |
| --- | --- |
| `GOMAXPROCS=1`, so that goroutines share a thread | No gain: 1.69 cores (one run). Each system call woke the runtime's monitor thread, which took 23% of the samples, and waking it 5% more. It would also cap a node at one core. |
| Rewrite peers, probes and the stream as callbacks | Not built. TLS, gob and pgconn all want to block in the middle of a message. |
| **Run the same blocking code as coroutines (`iter.Pull`) on the loop that serves clients** | 1.20 to 0.73 cores, with the client gathering for 1 ms (one run each, same machine, a minute apart). A node's threads went to sleep 1,270 times a second. |

That is package `reactor`. Its hazards, and what was done about each:

- **Anything that blocks on the loop stops the node's hits.** A task leaves the loop before it connects or loads a
  catalog, after 64 KB of backlog, and for a commit of 1,000 changes.
- **pgconn reads on goroutines of its own,** after a slow write and when it closes. A coroutine cannot be suspended
  from there. So a socket is an ordinary one except during the one exchange that we write ourselves.
- **One thread is a ceiling.** Connections start on the node's loop, and spread over more when one is awake 70% of the time.
- **An idle loop asleep in the kernel** has its processor taken back by the monitor thread, again and again. After 5 ms it
  waits in the runtime's poller instead.

## When to listen to peers and members

While clients' batches come often, the loop can leave the other sockets until the next batch. That saves wake-ups, and adds
half an interval to each hop. Commit 3a42d67 has four rules, chosen by `FRESHET_TRIAL`. Three alternating runs of 5 s on
an idle 32-vCPU EPYC, with the main job's rates on 8,000 active rows a shard and the client gathering for 0.5 ms:

| Rule | Nodes' cores | p99, ms | Own write p99, ms |
| --- | --- | --- | --- |
| Always listen | 1.54, 1.38, 1.32 | 3.9, 3.6, 3.3 | 6.7, 5.9, 5.4 |
| Never, while batches come | 1.42, 1.14, 1.38 | 8.7, 3.7, 4.2 | 15.4, 6.7, 7.5 |
| **For 1 ms after a read hurries a keeper** | 1.48, 1.22, 1.24 | 5.0, 3.5, 4.0 | 7.9, 6.0, 6.4 |
| That, and after each miss | 1.42, 1.30, 1.38 | 3.6, 3.4, 4.6 | 6.7, 5.9, 7.2 |

The ranges overlap. The third rule has the lowest median CPU time, and gives up about half a millisecond to the first.
It was later [removed](#the-main-job-got-dearer-and-then-cheaper).

## Who goes first in a round

We first served peers and members before clients, so that a miss's answer could leave with the next batch's hits.
Three alternating runs of 8 s, as above, with the client gathering for 0.3 ms:

| First | Nodes' cores | p50, ms | p99, ms | Own write p99, ms |
| --- | --- | --- | --- | --- |
| Peers and members (`d28d958`) | 1.48, 1.46, 1.38 | 0.99, 1.01, 0.99 | 6.8, 3.6, 3.6 | 9.2, 6.3, 6.0 |
| **Clients (`22e9da1`)** | 1.35, 1.40, 1.31 | 0.87, 0.88, 0.86 | 3.1, 3.5, 3.0 | 5.3, 5.7, 5.3 |

The extra writes cost nothing that we could see.

## A loop that is swamped

On separate machines, 8 cold nodes under the full load of 26 shards made almost no origin reads for 40 s, where the
release before made 3,500 a second. A permit is void 40 ms after the clock reading in the last probe, and we take it that
probes waited longer than that to be read. With no fills the loop stayed swamped by misses. One machine never showed it.
Now, for 250 ms after any round of 8 ms, tasks read their sockets on their own goroutines (`d28d958`), and the fills came back.

## What was left then

Shares of a profile just after `f9c5da9`. Inclusive costs overlap a little.

| Work | Share |
| --- | --- |
| Hits | 19% |
| Sleeping and waking | 9% |
| Clients' sockets | 8% |
| Peers' sockets | 11% |
| Encoding and decoding peers' messages | 15% |
| Applying feeds and fills | 5% |
| Probes; streams; the keepers' logic | 6%; 6%; 7% |

No part is large. Most of it is the price of two copies, a shared origin limit and proofs: a miss takes four messages
between nodes, and a commit takes a probe and a message to each holder. The baselines send none of these.

Three designs were costed from this profile, and not built:

- **A codec written for the messages,** in place of gob. At best it saves 12% of a node. It needs a new node protocol, and
  so an upgrade that stops every node at once, where gob lets releases add fields.
- **Permits handed to nodes in advance,** so that a miss needs no message that anyone waits for. At best it saves a quarter.
  But two holders could then fill one key at once, and with 200 nodes most permits would expire unused.
- **Holding each key on its shard's two keepers,** so that feeds and misses need no peer at all. That saves about 40%, the
  most of any. But stock clients route by slot, and a lost node would then take whole shards.

## The floor for any placement

Before building the third, we measured the best that it could do. One node keeps every shard and holds every key, so it sends
no message to a peer and has no second copy or second stream. `tramline.yaml` with `min_nodes: 1` and `cache_mb: 1024`,
three alternating runs of `compare --warmup 25 --duration 10` at `fed31b5`, on an idle EPYC:

| Cores | Servers and stream | Client and bench | p99, ms |
| --- | --- | --- | --- |
| One node, `freshet@2ms` | 0.31 (0.29 to 0.31) | 0.91 (0.88 to 0.91) | 3.1 |
| One Valkey, `valkey@3ms` | 0.32 (0.30 to 0.33) | 0.86 (0.84 to 0.88) | 3.9 |
| Four nodes, in the series before | 0.78 (0.72 to 0.89) | 1.04 (0.98 to 1.11) | 4.5 |
| Four Valkeys, likewise | 0.44 (0.43 to 0.50) | 0.97 (0.97 to 1.09) | 4.1 |

So one node with its proofs costs what one Valkey with its updater does, and the whole gap comes with having several: two
streams, two copies and a shared limit. Removing all of it would draw level, not double. Twice the baseline would leave 0.38
cores for everything, of which the baseline's own client library takes 0.33. We did not give up routing by slot for that.

## The main job got dearer, and then cheaper

**Problem.** After fills moved into the nodes and `tramline.yaml` got four full copies, its nodes took a third more CPU time than c2c423e's, and its p99 failed the file's 5 ms.
Of its reads 1.3% miss and 0.5% read a write just made, so we began with those two paths.

Shares of `perf record -g` over all four nodes, kernel included, on 32 virtual cores that ran nothing else:

| Work | 807ad23: 2.36 cores | After the first three changes below: 1.50 cores |
| --- | --- | --- |
| Clients' requests | 18% | 25% |
| Peers' messages, and what they lead to | 21% | 18% |
| Go's scheduler and monitor | 16% | 6% |
| Fills | 13% | 10% |
| The loop's sleep | 11% | 17% |
| Probes; streams | 9%; 5% | 9%; 6% |
| Threads put to sleep, a second | 19,800 | 12,600 |

| Cause | Change |
| --- | --- |
| A fill woke a worker's thread twice, and started a goroutine for its result. | Its round trip is a task on the loop, like a probe's (`53a722d`). |
| A node that is not a key's first owner asked that owner before the origin. With memory for every copy nearly all those hops found nothing, and doubled a miss's messages. | After 16 such replies in a row a miss goes straight to the keeper, and the node catches up in passing (`f301e30`). |
| A system call that Go hears of after an idle moment wakes its monitor thread, which then polls sixty times. That was 8 to 15% of a node on a crowded machine, and 1% on a quiet one. | The loop sleeps in a call that Go does not hear of (`cba16e2`). |
| Each urgent message set a timer that woke its sender 2 ms later for nothing, and each fill woke both of its key's owners. | Those fills ride with the next feed, and the timer is set for 25 ms (`f44337b`). |
| One pause of 8 ms made a loop count as [swamped](#a-loop-that-is-swamped) for 250 ms. Every socket then has a thread, so on a busy host the relief caused the next pause. | It takes two within 25 ms (`194d113`). |
| Peers and members waited for the clients' next batch. | They always end the loop's sleep (`f7ad67e`). The rule and its code are gone. |

Runs of 14 s after 26 s of warm-up, one after another on one such machine. Each is a single run, and none had a violation.

| | Nodes' cores | p50, ms | p99, ms | Own write's p99, ms | Probes in PostgreSQL, cores |
| --- | --- | --- | --- | --- | --- |
| c2c423e | 1.93 | 0.90 | 4.8 | 6.8 | |
| 807ad23, while profiled | 2.36 | 0.98 | 5.5 | 9.5 | 0.65 |
| The first five changes | 1.50 | 0.82 | 4.5 | 8.1 | 0.55 |
| **All six** | **1.37** | **0.86** | **4.1** | **6.8** | **0.43** |
| Five, and a read of one's own write asks the second keeper after 1 ms | 1.80 | 0.91 | 4.9 | 8.3 | 1.33 |
| Five, and it asks both from the start | 1.82 | 0.88 | 4.3 | 7.6 | 1.45 |

The first three were measured only together, and so were the next two. The last two rows show that such reads do not wait for a late replica, so neither was kept.

On another such machine, with all the changes. The runs marked * were watched, by `top` and the nodes' metrics.

| In the order run | Nodes' cores | p50; p99, ms | Own write's p99, ms | Reads over 3 ms | Waiting reads that a node answered in 1 ms; 2.5 ms |
| --- | --- | --- | --- | --- | --- |
| Now * | 1.40 | 1.03; **6.2, which fails** | 8.5 | 7.4% | 11%; 83% |
| c2c423e | 1.45 | 0.87; 3.9 | 5.8 | | |
| Now, without the sandbox's relays between nodes * | 1.27 | 0.86; 3.7 | 5.9 | 2.4% | 32%; 95% |
| Now | 1.24 | 0.83; 3.7 | 6.3 | | |
| No cache (`--null`) | | 0.21; 1.2 | | | |

A last run, without huge pages, shows nothing: the host kept its processors waiting for 790 s, and it collapsed.

**The aims of 3 ms, and 5 for one's own write, are missed.** Waiting reads are no longer the tail. They are 2% of all, and those that waited for over 2.5 ms are 0.1 to 0.3%.
The other late reads are hits, of which a node answers 99.8% within 2.5 ms of reading them. So they are late before or after that: the generator itself sends 1% of its calls 1.2 to 1.7 ms late,
the one application's client carries all 125,000 reads, and so does one node, at 60 to 70% of a core. We could not tell the client's queue from that node's socket. Giving clients a loop of their own
from 40% on, not 70%, had the lower p99 in two of three pairs on a crowded machine. But so had the generator's own lateness, so it was not kept. That is the trial to repeat on a quiet one.

A busy client then learned to use several nodes (`4b9a3e3`). With that, three whole runs passed, with a p99 of 3.9, 3.6 and 4.2 ms and 77, 73 and 78 s of the nodes' time.
In turn with them c2c423e gave 4.6, 4.5 and 5.0 ms, and 91, 89 and 96 s.

## Wrong guesses

- That one thread only changes cost. It also made a probe wait behind the very misses that it would relieve.
- That `GOMAXPROCS=1` would show what one thread could do. It only moved the wake-ups to the monitor.
- That putting off peers' packets would be most of the gain. Most of it came from not passing work between threads.
- That a gain on one machine carries over. On the idle EPYC the same code took 1.0 to 1.1 cores where the busy one
  gave 0.73. We think that a vCPU which sleeps deeply comes back with cold caches, but did not show it.
- That short runs on a twelfth of the rows give the ratio to the baselines. They gave 0.8, and full runs 0.41 to 0.65.
- That the dearer hit had made the main job dearer. A hit's rules are 4% of its nodes' time.
- That three clusters of ten cores each would give paired runs on one machine. With its store and the sandbox's relays, one needs about 15.
