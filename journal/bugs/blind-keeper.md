# blind-keeper: One keeper misses the end of a quorum that the other sees (open)

## Found by
An outside check under load, whose fault emptied `synchronous_standby_names` for a moment and then froze the primary. A keeper seems to have had no CPU time in between.

## How it shows
1. Under `acks: quorum`, the replicas stop receiving, and one keeper is paused for a second.
2. The list is emptied, the primary acknowledges a write, and the list is set again. The other keeper sees the reloads.
3. The primary freezes. The first keeper wakes, and gets proofs from the two replicas.

On real processes, plain and strict reads at both nodes gave the old row 3 s and 6 s later. With no pause, or with the other keeper paused, they were refused. Each was run once.

## Cause
Each keeper judges the quorum by its own last answer from the primary, and nodes take either keeper's proofs. Unlike in [K8](K8.md), the cluster has the evidence.

## A fix that has not been tried
Nodes already merge `Incarnation.Unquorate` from both keepers. They could pass it on in their polls, as they do `Astray`, and a keeper to which it is news could treat the list as pending until it next hears the primary.
A proof is dated by a message that the keeper had from the node, so none would be newer than that poll.

## Test
`TestReplicasDoNotWitnessOnceOneKeeperHasSeenAnEmptyList` is expected to fail. The same history with no pause is an ordinary test.
