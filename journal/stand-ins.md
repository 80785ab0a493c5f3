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
| **Other nodes take turns at a trial that only probes, and one that gets proofs stands in** | Chosen. A shard that is really down sees two more probers and no stream, and the usual keepers go on undisturbed. |

A stand-in announces itself in its liveness key, so it ends with its node, and `placement.Map.Keepers` lists it for everyone. That
needs etcd. A message to every node would not, but would need its own expiry.

In `TestAnotherNodeStandsInForKeepersThatLoseTheStore`, with four nodes on real servers, a strict read was answered again 1.47 to 1.80 s after the
cut (nine runs, on a crowded machine). Half a second of that passes before keepers call their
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
