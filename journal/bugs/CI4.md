# CI4: a node crashed when a shard was added

## Found by
CI's tests, run on too few processors.

## How it showed
A node died in `Cache.Tick` during `TestALoneShardIsSplitAndGrowsWhileItsNodesRun`. The test kept only the end of the trace.

## Cause
A new shard is visible to the loop that ticks before it is configured. A tick in between scheduled its next poll by an interval of zero, and divided by that.
The same window is open while a node starts.

## Fix
A shard has its interval from the start. Until it is configured it has no keepers to poll, like one that has been removed. A failed test now shows the top of a crash's trace.

## Cost
None.

## Test
`TestATickMayComeWhileAShardIsBeingAdded`, which crashed under the same line of `Tick` without the fix.
