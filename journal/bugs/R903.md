# R903: Listing a shard's first replica took a session back

## Found by
An independent tester (a model), on real processes.

## How it showed
Within 3 s of the reload, an ordinary update stalled in its commit, after the replica had it. A session read a new row, and then old rows of the same transaction, by strict and causal reads.

## Cause
The second keeper still had the list of one member. It dated its fills by its own clock, since a lone primary has no write that it lacks.
The first keeper already streamed from the replica, and gave the nodes the commit. [The rule for hidden DDL](../hidden-ddl.md) had kept it from filling there, but not from that.

## Fix
For as long as that rule sends fills to the primary, a replica's stream passes a commit only once the primary has been seen to show it (`Reader.primaryShows`).

Telling the second keeper of the new list was rejected, since its node may hear of that late. So was having a lone keeper wait for each want's position: a strict read with no token could still go back.

## Cost
For about 5 s after a shard's second member enters service, the replica's commits also wait for a probe of the primary. If the primary dies just then, its last commits hold up that feed until the time is over or a replica is promoted.

## What is left
The rule goes by etcd's former lists. A node that is cut off from etcd for so long that it is removed, and keeps its list of one, is not among them. This was reasoned, and not shown.

## Test
`TestHistoriesOfALonePrimary`, with the flaw `ahead-of-lone`.
