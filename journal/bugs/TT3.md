# TT3: a paused node's suspicion of a second restore spreads to all (open)

## Found by
An independent tester (a model), who was asked to break the fix of [returned-log](returned-log.md).

## How it showed
After a restore, one node was paused through 20 MB of WAL and a plain restart. All nodes then gave `LOST` for the writes since the restore.

## Cause
The restart lay among the positions of the discarded log, and further past the last one that this node had seen than a shutdown goes. Nodes merge what they know by the shortest cut.

## Fix
None was built. A node could hold its suspicion back until it has heard how far the others saw that run go.

## Cost
None.

## Test
`TestANodeThatMissesMuchLogAfterARestoreSuspectsNoSecondOne` is expected to fail. It shows the paused node's verdict.
