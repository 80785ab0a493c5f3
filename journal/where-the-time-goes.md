# Where the time goes

**The question.** At Tramline's whole size, which machines compute, send or wait in each phase of `workloads/tramline-real.yaml`, and why are the last ones last?
The nodes and generators took about 60 cores in [the last such run](real-size.md), without the databases, so one machine of 32 cannot say. That run did not sample its machines.

## The machines and the method

There were 75 virtual machines with [a tunnelled network](scale.md#the-machines): 32 of 8 cores with six members each, 20 of 8 for nodes, 20 of 8 for generators, and 3 of 2 for etcd.
The run had `--copies all --cache-mb 1280 --apps 10 --tick 1ms`, over sockets. Each machine recorded `/proc/stat`, `/proc/net/dev`, its processes' times and its node's metrics once a second.

The limits are sums. A cold start needs 3 million rows at 64 times 4,000 a second, which is 12 s. A read needs one round trip, 2 ms when idle.
A warm node must send about 60 MB/s of answers and 38 of feed, and [the roofline](roofline.md) for nodes and clients together is 10 cores.

## Before any speed work: 6cb7b01c

One run. It had no violation, and no shard got over 3,917 origin reads in a second. **But the tier never became warm, and refused a quarter of all reads.**
These machines were slower than those of earlier runs, and we did not run release 0.5 on them. So the run does not say whether the code had become worse.

| Phase | Limit | Half of the nodes; 90%; the last | A node's machine, in cores of 8 (median) | Why the last were last |
| --- | --- | --- | --- | --- |
| Cold, to 1 million entries | 4 s | 8; 9; 10 s | 3.4 in programs, 3.2 in the kernel, 1.2 idle, none on disk. It sent 234 MB/s. | The last one's host took 2.1 of its cores. |
| To 2 million | 8 s | 18; 19; 23 s | 2.8, 2.9 and 2.1. It sent 197 MB/s. | The same |
| To 2.5 million | 10 s | 30; 32; 32 s | 3.2, 2.8 and 1.8. It sent 189 MB/s. | There was no tail: all waited for their links. |
| To 95% absorbed | 12 s | Never | 3.3, 2.7 and 1.7, with no fault. It sent 184 MB/s. | |

| Single requests, with no fault | Limit | Typical | Slowest 1% |
| --- | --- | --- | --- |
| A bare round trip beside the load | 2 ms | 68 ms | 745 ms |
| A read, at the application | The same | 287 ms | Refused |
| A hit, inside a node | 0.001 ms | 0.1 ms | 10 to 25 ms |
| A miss that was answered, inside a node | 4 ms | 250 to 500 ms | 0.5 to 1 s |

| Cores in all, after warm-up | Nodes | Generators, with the client library | Probes | Decoding | Fills | Writers |
| --- | --- | --- | --- | --- | --- | --- |
| | 68 | 63 | 6.4 | 11.4 | 10.3 | 53 |

A database's machine had 2.2 cores idle and 0.3 waiting for its disk, and a generator's had 2.9 idle.

**The machines mostly waited for the nodes' links.** The tunnel's process stayed at 1.0 core on every node's machine, which we take for its limit, and a link then carried about 185 MB/s.
That is nearly twice what a warm node needs. Freshet filled the rest itself, in a loop that did not end:

1. Each fill goes to all 19 peers. At 145,000 fills a second, that is 88 MB/s from each node.
2. The feed waits behind those in the same connection. At any moment the horizons of about a tenth of the shards were too old.
3. Every read of such a shard is a miss, though every node holds its row. Only one fill in six added an entry.

Hedges added 15% to the reads, while no node was quicker than another. In a node's profile, removing waiting reads from their queue took 8%.

So the remedy is in how nodes share a link, and not in a faster hit: the feed must go first, and a fill only where it is needed.

## With tickets, narrower fills and the feed first: 7b4f960b

**The question.** Do those changes end the loop on such links? One machine has no twenty links that fill independently.

**They did not: it was worse.** One run on machines of the same kind had no violation, and refused 35% of reads.

| Phase | Half of the nodes | A node's machine, in cores of 8 (median) | It sent |
| --- | --- | --- | --- |
| Cold, to 1 million entries | About 30 s | 3.1 in programs, 2.7 in the kernel, 1.7 idle | 133 MB/s, in 18,000 packets |
| To 95% absorbed | Never | 3.2, 2.6 and 1.9, with no fault | 124 MB/s, in 19,000 packets |

The tunnels were full again with a third fewer bytes, so packets count too. The horizons stayed young until the zone was lost, as intended. But two new things went wrong:

- **The tier stayed cold.** After 55 s a node had 1.4 million entries, against 3.1 million before, though as many permits had been spent.
- **It did not recover from the zone's return.** From then to the end, up to half of the shards were 17 to 50 s stale.

Writers took 39 cores with tickets, against 53, and probes 12 against 6.4.

## With the rules for full links: f422b8d0

**The question.** Do [those rules](full-links.md), which hold in the simulator and on ten nodes, let the real size warm up and recover?

**They do, but a lost zone costs more than under release 0.5.** This time we ran both on the same machines, once each, the new code first. Neither had a violation.
These machines had newer processors than those above, so the sections cannot be compared. Their hosts took about 2 of each machine's 8 cores. One node's clock was too far off, so 19 ran.

| | Limit | Release 0.5 | f422b8d0 |
| --- | --- | --- | --- |
| From cold to 95% absorbed | 12 s | 91 s | 22 s |
| With no fault: absorbed; keys refused | 99%; none | 93.5%; 3.6 million | 98.1%; 398,000 |
| A read's p50; p99, ms | A bare round trip's | 32; refused | 20; 324 |
| A bare round trip's | 3 | 21; 301 | 16; 123 |
| Refused from the zone's loss until 10 s after its return | 0 | 17% | **30%** |
| Refused in the whole run | 0 | 5.2% | 5.9% |
| Cores: nodes; generators; probes; writers | | 45; 51; 6.9; 53 | 47; 49; 7.6; 44 |

Under 0.5 the generators sent 3% of calls late, which spoils that run somewhat. The rest is of the new code.

| Phase | Half of the nodes; 90%; the last | A node's machine, in cores of 8 (median) | Why the last were last |
| --- | --- | --- | --- |
| Cold, to 2 million entries | 38; 43; 47 s | 2.3 in programs, 2.0 in the kernel, 2.4 taken by the host, 1.3 idle, none on disk. It sent 138 MB/s. | Slower machines: the last two lost 3.8 cores to their hosts. |
| Warm | | 2.0, 2.3, 0.7 and 2.5. It sent 160 MB/s, and its tunnel took 0.8 of a core. | |
| The zone is away | | 3.6, 2.0, 0.6 and 1.3 | More work: the busiest node got 500,000 reads a second, and others under 100,000. |

Inside a warm node, half of the hits took 0.1 ms and 99% about 3 ms. Half of the misses took 25 to 50 ms, and 99% about 250.

## What stands in the way

- **Clients crowd onto a few nodes once a zone is lost.** The survivors should each get 150,000 reads a second. The busiest got 410,000 to 500,000, and several went stale on most shards.
  We suspect [probation](slow-nodes.md), which makes clients leave a node that stalls, but have not tested that.
- **A warm node sends 160 MB/s, where answers and feed need 100.** Even a bare round trip then takes 16 ms, so nearly all reads count as late.
- **A node takes 2.5 cores,** of which system calls are 23%. No other function reaches a tenth.

## Why a lost zone costs so much

**The question.** A second look at those samples clears probation: the busiest nodes were the freshest, and clients went to them because the others refused.
Three seconds after the loss every node's CPU time doubled, and two profiles show over a third of it in Go's collector and allocator. Is the heap's limit the cause of the collapse, and what fills the heap?
One machine cannot give thirteen nodes this feed, these reads and 21 failovers at once. So the same machines run the zone's loss with the limit and without it.

It was: see [room for garbage](room-for-garbage.md).

## With room for garbage: a restart, and local reads

**The question.** With that and the changes to misses and packets, what does the zone's loss still cost, over sockets and with local reads? And do all 20 nodes restart from 2 GB of saved rows each, under the whole load, within a second of refusals?

One run each of 01ccd6c7, on new machines whose hosts took up to 5 of their 8 cores. None had a violation. The zone's runs ended 55 s after warm-up.

| | Over sockets | Local reads | A restart of all nodes |
| --- | --- | --- | --- |
| From cold to 95% absorbed | 24 s | 41 s | 18 s |
| With no fault: keys refused; p99, and a bare round trip's, ms | 30,464; 422 and 102 | 1.6 million; refused | 488,171 |
| Refused in the fault | 1.2% | 27% | 5.0 s of traffic |
| Lost, against three times that bare p99; in as long a calm, s | 0.61; 0.37 | 7.0; 0.76 | |
| Cores: nodes; generators | 40; 42 | 45; 44 | |

Over sockets, one generator lost 5.5 of its 8 cores to its host. It had 98% of the calm refusals, and without it the cold start took about 15 s.

**With local reads the machines were full.** A node, ten applications and the tunnel left 0.6 of 8 cores idle, and the generators sent a tenth of their calls late. So that run shows an overload, and not local reads.

**What a lost zone still costs is its 21 failovers.** Nothing else was refused. Two seconds after a promotion the shard's last proof expires, and the next came 0.3 to 3 s later, while its writes had resumed.
Each new primary takes 80 logins at once, and its machine had no idle time. With three members of one shard confined to one core beside 120 writers, the gap between proofs was 1.65 s:

| Step | Time |
| --- | --- |
| The first probe after the promotion, which loads the history, buckets, notes and tickets in about 14 round trips | 0.92 s |
| Naming and admission | 0.23 s |
| The replica catches up, and the primary shows its connection: three more probes | 0.46 s |

[A stream that was closed](bugs/busy-promotion.md) and [a probe that logged in again](bugs/changing-probe.md) made the worst cases, and are fixed. [That first probe](first-probe.md) has since been cut to 7 round trips.

## All five faults

**The question.** The rules for a late node's gates, for probes and for large rows have changed since, and only 64 shards on twenty machines show their sum. Does the whole of `tramline-real.yaml` hold?

A first try was lost, since one machine took 54 s to load its rows and the start had been set for 60. One run of b28c08ea followed. **It had no violation, and failed its limits.**
Five generators lost so much CPU time to their hosts that they sent calls up to 4 s late. They had 90% of all refusals, and 99.8% of those outside the zone's loss, while the nodes refused almost nothing.

| | All twenty generators | The other fifteen |
| --- | --- | --- |
| From cold to 95% absorbed | 24 s | Origin reads were under 5% from about 15 s. |
| Refused in the 19 s before the first fault | 518,000 | 586 of 28 million |
| Refused from the zone's loss until 10 s after its return | 3.4% | 2.1%, or 0.5 s of traffic |
| Refused in the last 70 s, with four more faults | 5.3 million | 5,200 of 105 million |
| Cores: nodes; generators; probes; writers | 35; 41; 6.6; 41 | |

A warm node took about 1.6 cores. So these machines need more generators, and the zone's cost is still its failovers.

## The restart again, with thirty generators

**The question.** Three fixes to how a restarted node holds its clients came after the only real restart, and starved generators blurred it. What does it cost now, and where does a loading node spend the 4 to 10 s that take 1.5 s on one machine?
That gap showed only with twenty nodes, 192 members and the whole load.

It cost 4.75 s: see [the restart](full-restart.md#on-twenty-machines).

## With short first probes

**The question.** A first probe now takes 11 round trips, and 7 after a promotion. Held writers poll less, keepers keep their shares through a promotion, and one survey reads many places.
What do 21 failovers at once, and a restart of all nodes, cost with those? One busy shard on one machine cannot say.

One run each of 5fde226b, with no violation. The zone's run ended 55 s after warm-up, before all of the old primaries had been rewound. **The zone's loss refused 0.94%,** against 1.2 to 3.4% before, on other machines.
Three quarters of that was in six shards, on three machines that had each become primary of two and had no idle time. The worst two took no write for 12 s, since their replica needed 8 s to follow the promotion.

The restart refused 4.5 s: see [its causes](full-restart.md#on-twenty-machines).

## The release

**The question.** Does the whole of `tramline-real.yaml` hold on the code of release 0.6, over sockets and with local reads? The last two runs were short, and only over sockets.

One run each, of 5fde226b, on the same machines. Their hosts took 0.1 to 0.5 cores of the median machine, and up to 4.7 of the worst. Neither had a violation. [The manual](../docs/performance.md#several-machines) has the figures.
Over sockets, thirty generators shared the 200 applications. The client library's cores are its share of three generators' profiles, by [the earlier method](real-size.md#the-machines). Clocks were set just before, and `clock_error_ms` was the default 50, which allows an origin peak of 4,363.

**Over sockets it is the best run so far,** and meets the targets for the cold start and the p99. It failed the file's limits by 11 refused keys. What stands in the way of the rest:

| Miss | Cause | Tried |
| --- | --- | --- |
| 11 keys refused with no fault | All were due in the last 0.1 s before the zone's loss, so they were probably on their way when it struck. The bench counts a read by when it was due. No other calm second had any. With local reads, 127 came in that last second. | [Calm refusals](calm-refusals.md); more generators |
| The zone: 0.14 s against three times the bare p99, and 3.7 against 10 ms | 139,519 keys were refused, nine tenths of them 5 to 10 s after the loss, just after the 21 promotions. The nodes then took 51 cores, against 27 to 37 just before and after. Against 10 ms, a calm 25 s already loses 15.5, since half of the bare round trips take 9.5 ms. | [Room for garbage](room-for-garbage.md), [short first probes](first-probe.md), [shares](bugs/forked-shares.md) |
| 39 cores of nodes and 21 of the library | A node fell from 2.7 cores to 1.7 as the tier warmed. System calls are a quarter of its profile, copying rows a twelfth, and nothing else reaches 4%. Each node applies every change and talks to 19 peers and 200 clients, whatever it serves. | [Fewer packets, fills and ticks](tenfold.md). Fewer nodes or copies would cut it, but the target is for twenty. |

**With local reads the machines were full again,** with 0.5 of 8 cores idle in the cold start and while the zone was away. A node, ten applications, the checker and the tunnel share them, and the generators sent 1.7% of their calls late.
Once calm, the p50 was 1.4 ms against the network's 16. But a tenth of the reads still went over a socket, and the p99 is theirs.
Code from before release 0.4 did better with local reads, [on other machines](real-size.md): warm in 17 s, and 0.08% refused at the zone's loss, with nodes of 28 cores. The two were not run side by side, so a regression there is not ruled out.
