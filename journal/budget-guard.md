# Who may spend a shard's origin limit

**Problem.** The limit is hard, yet the keeper that spends it can die, freeze or be cut off, and etcd can be down.
Two spenders break the limit. With none, every miss is refused.

The patches, workloads and scripts are under `experiments/` in commit 2fe3823, and apply to 57cfe53. Its README says how to name their output directory, `DIR` below. Runs had
4 shards, 4 nodes and PostgreSQL 18, at scale 0.1 (12,500 reads and 250 writes a second) unless stated. The variants took
turns on 32 shared cores at a load average of 18 to 131, so trust counts over times. A cell lists every run.

| Option | Who spends |
| --- | --- |
| Locks | The keeper with an advisory lock on a majority of the members. The shards here use `acks: quorum`. |
| `half-shares` | Each of the two keepers, half each. Keys are dealt between them by slot, and a silent keeper's go to the other. |
| `first-keeper` | The keeper that ranks first in its own view of etcd. |

In all three a new spender first waits 0.48 s.

## On real servers

A scan asks every shard for four times its limit of 400 keys a second. A healthy shard then gets 367.

| | Locks | Half shares | First keeper |
| --- | --- | --- | --- |
| **Node paused for 7 s:** most reads in a second | 368, 368, 368 | 376, 368, 372 | 368, 368, 376 |
| Reads in 10 s on the worst shard, of 3,670 | 3,092, 3,654\*, 3,658\* | 2,896, 2,919, 2,939 | 2,198, 2,251, 2,175 |
| **Node cut from peers and etcd for 12 s:** most reads in a second | 370, 368, 368 | **559, 555, 556** | **702, 698, 716** |
| `origin_limit` violations | 0, 0, 0 | **20, 19, 18** | **9, 9, 9** |
| **etcd down, then a node killed:** reads in 10 s on the worst shard | 3,462, 3,465, 3,466 | 1,841, 1,837, 1,793 | 1, 1, 0 |

\* No shard stalled, so the paused node was evidently guarding none. Only the first run shows a handover.

```sh
experiments/build today half-shares first-keeper
experiments/run budget VARIANT ROUND; experiments/summarize budget    # origin reads by the second are in the JSON's series
```

## In the simulator

Here the fault always hits the first keeper, for 5 s, while reads ask for three times the limit. The figures are the
share of the limit that was used during the fault, over 200 seeds.

| Fault | Locks | Half shares | First keeper |
| --- | --- | --- | --- |
| None | 87% | 87% | 87% |
| Paused | 61% | 69% | 52% |
| Killed | 78% | 69% | 51% |
| Cut from peers and etcd | 77% | **9 seeds break the limit**; 88% in the rest | **9 seeds break the limit**; 78% in the rest |
| Cut from the store | 64% | 45% | 3% |
| Killed while etcd is down | 78% | 44% | 0% |

No other cell had a violation. Neither alternative steps down when it loses the store, which could be added.

```sh
patch -p1 -d DIR/tree/VARIANT <experiments/patches/budget-sim.patch
go -C DIR/tree/VARIANT test ./internal/lab/sim -run TestBudget -v
```

## Why locks

They alone kept the limit in every run, and they alone kept all of it in use without etcd. A keeper that is cut
off from the cluster still has clients and still reaches the members, so only the members can tell it to stop.

An alternative could keep the limit by stopping when its etcd lease lapses. That was not built, since an outage of etcd
would then stop every fill.

One lock loses in one case. When the guard freezes, the shard's misses stall for 1.5 s: 1 s for the members to end its session,
and 0.48 s for the successor's wait. That is past a read's deadline, and a paused node cost up to 274 refused reads. Half shares
keep half of the limit flowing throughout, which is more than a warm shard needs.

## Two locks

So there are now two locks, each worth half. The members still decide who spends, which keeps the limit under a partition, and a
survivor takes the second lock, which keeps all of it in use without etcd.

| Question | Choice | Instead of |
| --- | --- | --- |
| Which guard gets a want? | The first, until one reports that wants have had to wait. Then keys are dealt by a hash for 2 s. | Always dealing, which would put results on a second link and, under `acks: primary`, probes on a second keeper. Dealing by slot would also leave one hash tag with half. Not built. |
| How is a lost keeper noticed? | A node that has waited 6 ms and heard nothing polls it. After 15 ms more, plus three round trips, it takes its wants and its feed to the other. | An acknowledgement of each want, which is a message for every miss; or a timeout on the fill, which doubles the load on a slow origin. Not built. |
| What of an earlier release? | Each share comes with a shared lock on the key that the earlier release locks exclusively. | |
| What of small limits? | Up to 16 the first share has it all. | Two buckets may each hold a whole permit, so below 13 a second with a downgrade in it could hold a read too many. |

In the simulator, with a miss every 5 ms while a keeper is killed, paused or cut off, no read waits 150 ms in 200 seeds of each.
With one lock, reads waited out their deadline of 1 s. `TestMissesGoOnWhileAKeeperIsLost` also found two older faults: a change of
membership lost every want that was out for 300 ms, and so did a want that outlived its first reader.

The first version handed a share back only when its queue was empty. A keeper that had taken both in a cold start then kept them,
and cutting it off from the store refused 189 reads. It now offers one whatever the load, which leaves it unspent for about 0.6 s.

### Offers that went astray

One tour refused 155 reads of one shard when a node froze, 10 s after another had come back. The frozen keeper held both shares. A keeper offered one when it had
held both for 1 s with a well partner, and then not again for 10 s, in case the partner could not take it. Two things spent that one offer.

- **A dead partner looked well.** Nodes named it for as long as its last proof was under 0.8 s old, and the keeper believed them for 0.5 s more.
  So the survivor of every kill took the second share, and let go of it again 1 s later. Nodes now leave out a keeper that has stopped answering their polls.
- **An offer that was taken also started the 10 s.** A node's return changes a shard's keepers twice within seconds. The wait now doubles, from 1 s to 10,
  only while offers come back untaken.

| In the simulator | Before | After |
| --- | --- | --- |
| A keeper freezes some seconds after its partner returns: seeds in which a miss waits 1 s | 40 of 40, 5 s after | 0 of 400, 5 or 6 s after |
| Overload, in the second second after a keeper's death: seeds that use under 90% of the limit | At least 40 of 100, where the sweep stops; about 53% was used | 0 of 100 |

A keeper can still hold both for about 2 s after its partner changes. Offering at once would shorten that, but would hand the share to a partner that has only just died.
The first of these tests began with a limit of 150 ms, which 4 of 400 seeds missed by 8 to 25 ms, in the one that we read because the share was still changing hands.
With a second more, one seed had a single read of 350 ms, whose cause we did not establish. The limit is 500 ms, which tells the stall from a slow fill. The older `TestMissesGoOnWhileAKeeperIsLost` has that tail too:
of 3,000 runs, five had a read of 152 to 318 ms before this change, and the same five and a sixth after it. In the worst (`paused`, seed 62), a node registered
anew, and the simulator delivered a want of its old registration after one of the new. The result went to the old one, and the want was repeated 300 ms later.
One connection would have kept their order. The other five were not traced.

### What a killed node cost

The main job at scale 1, on 20 of 32 busy cores, one run a row. No run refused a read.

| Build | Killed, and back after 7 or 8 s | Paused for 6 s | Load average |
| --- | --- | --- | --- |
| One lock | 0.070 | | about 40 |
| Two locks | 0.188, of which 0.12 in the 0.4 s after the node was removed | | 48 |
| ... and page faults taken ahead | 0.005 | 0.002 | about 45 |
| ... and one thread for sockets, with slots copied 32 kB at a time instead of 256 | 0.0003 | 0.0002 | about 50 |

The survivors copy a removed node's slots while they serve. Their stores grow by a third, and since keys spread evenly, every
partition reaches a new huge page at the same moment. One in twenty of those faults took 5 ms in this virtual machine, under the
partition's lock, and hits waited up to 70 ms. `BenchmarkGrowth` in `internal/cache/memory` held locks for 110 to 163 ms in four runs, and for 15
to 49 ms once another goroutine took the faults. When the host had the memory ready, neither stalled.

## Counting permits

A fill may run up to 70 ms after its grant, so a token bucket alone has to run at 92% of the limit. A guard now counts each permit
from its grant until a second after its fill reports. That is exact however late fills run, also on a member whose clock went back.
A fill that fails or never reports is taken to last 250 ms.

The bucket stays, at 98%, because a successor cannot know what its predecessor still counts: the 80 ms between them pays for the
70 ms. Without a bucket a second's permits would also all go in its first moments, to whichever keys asked first.

| Reads a second under overload, of 4,000 | Typical | Most |
| --- | --- | --- |
| Bucket alone | 3,663 | 3,701 |
| Counted | 3,920 | 4,000 |

## The longest wait for a miss

The aim is that no miss waits over 150 ms when a keeper is lost. In 12,000 simulated runs 9 did, one for 384 ms. A registration could be overtaken, a lease
doubled at every retry, and one outlier inflated the estimate of a round trip. With those fixed, 5 exceed it, by at most 16 ms. In each, several of the model's 40 ms stalls or lost fills fall on one read.

A later sweep had 2 in 12,000, of 152 and 159 ms. In both, the dying keeper's last message was held up for 40 ms, noticing its silence took 30 to 40, and the second want and its result were each held up
as long again. Only the noticing is the system's. Three attempts at it, on the model's slowest network, which has all such reads:

| 3,000 runs each, by their slowest read | Over 100 ms | Over 120 | 150 or more | Worst |
| --- | --- | --- | --- | --- |
| No keeper is lost at all | 54 | 3 | 0 | 122 |
| As it is | 171 | 20 | 1 | 158 |
| The estimate of a round trip falls four times as fast | 168 | 19 | 0 | 147 |
| Silent after two round trips, not three | 133 | 17 | 1 | 154 |
| The poll does not wait for a round trip first | 135 | 26 | 3 | 182 |
| All three | 115 | 11 | 3 | 160 |

They trim the body and leave the far tail to chance, and each makes a false alarm likelier, which costs repeated fills. None was kept.

## A limit higher than a node can serve

Permits that cannot be run in time expire, and their work is wasted. A keeper now grants only a window of fills at a time, and sends results in batches.
With one core, 4,096 cold reads outstanding and a limit of 50,000, answers rose from 3,400 or 3,500 a second to between 14,900 and 19,500.
That is not enough when the nodes and the store share too few cores: the keeper's own loop then starves, its proofs age, and most reads are refused.

## Wrong guesses

- A pause was expected to break the limit under `first-keeper`. It did not, in 3 runs and 200 seeds: a frozen keeper spends
  nothing, and wakes with only a small burst. It takes a partition.
- Fixed shares looked safe by construction. But the cluster replaces a keeper that is cut off, and then three keepers
  spend a half each.
- Guards were expected to stay spread over the nodes. The second keeper hands the budget back only when its queue is empty,
  and under this overload one node's fault stalled two of the four shards, or none.
- The stalled guard was taken for the reason why a killed node cost more than its target. It was 0.007 of a `lost_s` of 0.07. Most came
  3 s later, when the survivors copied the dead node's slots: see [above](#what-a-killed-node-cost).
- The node's return was thought to cost more than its death. It takes no reads while it copies, and cost nothing that could be seen.

## The rules in short

These add to [the architecture](../docs/architecture.md#the-origin-limit). A keeper that may spend half of the limit is a *guard*.

- Each keeper spends half of a shard's limit, so that losing one does not stop the fills. It may do so only while it holds a PostgreSQL advisory lock on a majority of the members.
  Under `acks: primary`, or of two members, it needs all of them, or the primary's while etcd names that one. About 98% of the limit can be used.
- A keeper that is far slower than its partner leaves its half and the feed to it for a while.
- A node with more waiting reads than it can serve refuses further misses cheaply, so that hits and proofs go on.
