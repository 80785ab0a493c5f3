# TT3: a paused node's suspicion of a second restore spreads to all

## Found by
An independent tester (a model), who was asked to break the fix of [returned-log](returned-log.md).

## How it showed
After a restore, one node was paused through 20 MB of WAL and a plain restart. All nodes then gave `LOST` for the writes since the restore.

## Cause
The restart lay among the positions of the discarded log, and further past the last one that this node had seen than a shutdown goes. Nodes merge what they know by the shortest cut.

## Fix
A suspicion is no longer a cut. It travels beside the run that it doubts, with the position that would lift it, and each node weighs it against the furthest that any node saw that run get.
It becomes a cut only when the next run ends. For the first 2 s of a run, a read that it would fail waits for the other nodes' accounts.

If no node saw the run get that far, the new run can really have either log. That is [returned-log](returned-log.md).

## Cost
Such a `LOST` comes up to 2 s later. A run has one more field, between nodes and in etcd.

## Test
`TestANodeThatMissesMuchLogAfterARestoreSuspectsNoSecondOne` failed before, as did the tester's script. It used to have only the paused node, which alone cannot know, and now has the others too.
