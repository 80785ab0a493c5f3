# R10: keepers that lost the store were not replaced

## Found by
An independent tester (a model).

## How it showed
The shard refused until the network healed, though other nodes could reach it.

## Cause
Keepers were chosen by membership alone.

## Fix
In 8e69c2d. Another node [stands in](../stand-ins.md).

## Cost
Two more nodes at a time probe a shard that is down.

## Test
`TestAnotherNodeStandsInForKeepersThatLoseTheStore`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
