# N508: A query showed a write that a quorum's failover discarded

## Found by
An independent tester (a model).

## How it showed
A write's wait for a replica was cancelled, so the primary showed it. A session read it through `rollout`, and after the failover got the older row with no error.

## Cause
Nodes take a position past a quorum's fork to stand only for acknowledged writes.

## Fix
Under `quorum`, a session gets a query's answer only once the quorum holds the log. Failing that, or with the primary silent, a strict read must give the same answer.

To report such positions lost would alarm sessions at every failover under load, and a node may lower one first.

## Cost
One more round trip to the primary for each such query, and its wait for a replica. While there is no quorum and no node has the row, sessions' queries are refused, also at a share of 0.

## Test
`TestAQueryGivesNoRowThatTheQuorumLacks`.
