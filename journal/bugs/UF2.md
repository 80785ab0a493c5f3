# UF2: a locked table's waiting reads cost another table part of a burst

## Found by
An independent tester (a model), who was asked to break the fix of [K13-gate](K13-gate.md).

## How it showed
One table was locked, and its misses held a gate. Of pipelines of 500 cold reads of another table, 228 to 635 reads in 10,000 were refused, most with the lock as their reason. Pipelines of 200 had none.

## Cause
By reading: beside one other table, a table is sure of only a quarter of the gate's room. The locked table's reads count against it, though they cost the origin nothing.

A second way was found by reading: a locked table could take all 16,384 places for a shard's waiting reads.

## Fix
A gate is only for the tables that have earned it as a shard does: the node is strained, and the table's own backlog stands above its share of the room. So the node need not know which table is locked.
At the limit of 16,384, a table may have half of an even share, as at a gate.

The tester's script had no refusal in 6 runs. The build before refused 223 and 240 reads in 2 of its 4.

## Cost
A table that begins to overload a node is shed only once the node is strained, even if another table has a gate. With several tables, up to 24,576 reads can wait on a shard.

## Test
`TestAGateThatOneTableFillsAdmitsABurstOfAnother` and `TestATableThatHasAllTheWaitingReadsLeavesRoomForABurstOfAnother` failed before. `TestATableThatOverloadsANodeComesBehindAnothersGate` checks that a second table is still shed.
`TestTablesThatAreAllOverloadedShareOneGate` now overloads its six tables, where it had overloaded a seventh. Its bounds are the same.
`TestTablesThatPassAnothersGateAreBoundedAndThenComeBehindIt` bounds six tables beside the gate of a seventh. The fix caused [UO2](UO2.md).
