# blind-keeper: One keeper misses the end of a quorum that the other sees

## Found by
An outside check under load, whose fault emptied `synchronous_standby_names` for a moment and then froze the primary. A keeper seems to have had no CPU time in between.

## How it shows
1. Under `acks: quorum`, the replicas stop receiving, and one keeper is paused for a second.
2. The list is emptied, the primary acknowledges a write, and the list is set again. The other keeper sees the reloads.
3. The primary freezes. The first keeper wakes, and gets proofs from the two replicas.

On real processes, plain and strict reads at both nodes gave the old row 3 s and 6 s later. With no pause, or with the other keeper paused, they were refused. Each was run once.

## Cause
Each keeper judges the quorum by its own last answer from the primary, and nodes take either keeper's proofs. Unlike in [K8](K8.md), the cluster has the evidence.

## Fix
Nodes already merge `Incarnation.Unquorate` from both keepers, and now pass it on in their polls. A keeper that has not seen the primary's log that far treats the list as pending until it next hears the primary.
The real-process history is then refused, whichever keeper is paused.

A second reader (a model) showed that an answer from before the pause could end that doubt, so only a later one does.

The first version (5801c46) ended the quorum at every poll, even once the primary had answered. Its timing also took seed 1354 of `TestRandomFaults` to two primaries of one timeline, and a replica that stayed accused.
That looks like [accused-replica](accused-replica.md). The present version does not fix that: the seed just no longer gets there.

The same check saw three strict reads miss a write before any keeper had seen the change. That is [emptied-list](emptied-list.md).

## Cost
One keeper's doubt of the list now also costs the other its quorum, if the primary fails just then. That was not measured.

## Test
`TestReplicasDoNotWitnessOnceOneKeeperHasSeenAnEmptyList` got a stale row before the fix.
