# C905: `GetOn` trusted a restored former owner

## Found by
An independent tester (a model).

## How it showed
A bucket had moved from shard 0 to shard 1. Shard 1 went down, and shard 0 was restored to before the move. Nodes refused the key, but `GetOn` on shard 0's pools gave the row from before the move.

## Cause
`rollout` preferred any claim of a primary that answers to that of a silent one, and asked no node.

## Fix
A silent shard's last claim or release outranks an earlier one. And while any other shard is silent, a lent query asks the nodes for the key's owner, since a new process has heard no claim.

## Still open
A new process with no node that answers within 0.25 s cannot tell this from a store that never had the move, as in [F170](F170.md).

## Cost
While a shard is silent, each lent query on another takes a round trip to a node, and is refused if the nodes refuse to name its owner.

## Test
`TestALentQueryStaysOffARestoredFormerOwnerWhileTheOwnerIsDown`.
