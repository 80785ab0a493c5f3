# Keepers that cannot reach their shard

**Problem.** Placement picks a shard's two keepers by their names. If both lost the store, or saw only a deposed primary, they stayed its
keepers, and the shard refused reads until the network healed, while other nodes could reach it.

Any number of keepers is safe: each proves freshness by itself, and the budget locks keep them to one limit. So the question is only who
starts one, and how the others hear of it.

| Option | Verdict |
| --- | --- |
| A third keeper all the time | Half as much again in streams and probes, and three can be cut off as well. |
| A keeper without proofs resigns, and placement picks the next | It cannot tell its own trouble from the shard's. A dead primary would send the role round all nodes, and each move would cost the shard its streams. |
| Every node starts a keeper when proofs stop | 200 nodes would probe each primary that has just been promoted. |
| All other nodes take turns at a trial that only probes. One that gets proofs stands in, and says so in its liveness key. | Used up to 127bfb3. It [failed badly without etcd](#without-etcd). |
| **Only the next two nodes in the shard's ranking, its reserves, run such a trial** | Chosen. A shard that is really down sees two more probers and no stream, and the usual keepers go on undisturbed. |

In `TestAnotherNodeStandsInForKeepersThatLoseTheStore`, with four nodes on real servers, a strict read was answered again 1.47 to 1.80 s after the
cut (nine runs with turns, on a crowded machine; 1.57 s in two runs with reserves). Half a second of that passes before keepers call their
proofs stalled. A trial starts from nothing, so like any new keeper it needs a primary to answer once.

The stand-in's stream starts after a gap, which a scout has to bridge. A cut within a second of the start used to drop the shard's entries, since
nodes had not yet heard where a scout could start. That now comes with their first feed, and the test checks that an entry stays.

## Keepers that have both died

A node began a trial only if keepers answered and had no proofs. Dead ones were left to etcd, which removes a node after 3 s, and hits stop after 1.9.
A node now also begins one when it has heard no keeper for 0.6 s. It must still hear half of the nodes, or one that is cut off would stand in for every shard.
So a cluster of three that loses two waits for the removal, as before.

| `faults/gaps.yaml`, both keepers of a shard killed | Reads refused | `lost_s` |
| --- | --- | --- |
| Before, at scale 0.2 | 9,306 | 1.80 |
| After, at scale 0.2 | 55 | Lost in the machine's noise |
| After, at scale 1, two runs | 309, 485 | 0.074, 0.080 |

What is left is the misses of the first 1.4 s, until a stand-in may spend.

## Without etcd

**Problem.** The limit of two stand-ins was checked against their list in etcd. Without etcd the list stayed empty, so two more nodes stood in each second, and
nobody polled any of them. With 20 nodes they took every WAL sender of all three members within 16 s. The usual keepers could then get none, so the stand-ins
never saw cause to leave: 44 s after etcd's return the senders were still full. One frozen etcd server of three was enough to start it.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Stand in only while in touch with etcd | Ends the flood, but two lost nodes still stop a shard. Turns go by each node's own clock, so they bound nothing. |
| Announce stand-ins to every node | Needs no etcd, but nodes that miss an announcement still add themselves. |
| The first two nodes in the ranking that a node hears | Survives more deaths, but every node with a poor network counts itself among them. |
| A reserve that gets no proofs passes its place on, through etcd or by a message with a time limit | Would try every node in the end, as turns did. Through etcd, nodes with views of different ages exceed the limit. The message would work, and is the next step if fixed reserves prove too few. |
| **Fixed reserves, which every node polls while it sees no proofs** | Chosen. The limit follows from the map, and nothing is announced: a reserve's answer shows that it stands in. |

The price: if a shard's keepers and both reserves are alive but cut off from it, no fifth node tries. While nodes join or leave, a shard with three or four usual keepers has one reserve or none.

Slots whose two holders were both lost had nobody either. So a node without etcd now places slots without those that it has not heard for 1.6 s, if it hears at
least half. Keepers are still ranked over the whole map, or the limit would again depend on who hears whom. A node stays passed over when etcd returns, since its removal takes 2.5 s more.

Real processes on loopback, with 10 spare senders; one run before and two after. *Lost* is refused reads, in seconds of all traffic. No answer was wrong.

| Fault | Before | After |
| --- | --- | --- |
| 20 nodes. etcd is killed, and then a shard's keepers. Watched for 16 s. | 10 nodes on the primary, and 12 of 12 senders. 14.1 s lost, and still refusing. | 2 nodes, and 4 senders. 0.16 and 0.11 s lost. |
| Then, new replication connections that fail | 10 of 10, also after etcd's return | 0 of 10 |
| 20 nodes. etcd's leader and both keepers freeze. | 12 senders at most, and 26 connections refused. 1.36 s lost. | 8 and 7 senders at most, and none refused. 0.12 and 0.21 s lost. |
| 8 nodes and 4 shards. etcd is killed, and then two nodes. | 32% of reads refused until etcd returns | 0.02 s lost in both runs |

In the last row's run before, two thirds of the refusals were for want of keepers, which reserves end, and one third for want of holders, which passing over ends.
In a bench run with more misses than the limit allows, etcd down and both keepers killed, the busiest second had 600 origin reads on a shard, of a limit of 600.

**Three traps,** found by reading rather than by a failure:

- A keeper without etcd learns of a replaced server from a notice that stays there for a few seconds. A reserve that starts later would miss it, and prove old rows fresh.
  So without etcd it starts only within 1.5 s of another keeper's report of proofs, and notices stay for 5 s instead of 4. For the same reason it watches on through a failover, instead of leaving and starting again.
  A shard whose reserves have missed that moment waits for etcd, or for a usual keeper.
- A keeper that had yet to answer counted as having proofs. Polling the reserves would then have ended the very stall that called them.
- A stand-in that hears under half of the nodes serves nobody, but one stall of the machine looks the same. So it leaves after 5 s of that, not at once.

When a server leaves a shard's list while its keepers are silent, [three other nodes](bugs/many-farewells.md) leave the notice there.
