# TC13: a paused node undid a drop that had succeeded

## Found by
An independent tester (a model).

## How it showed
One node was frozen during `freshet drop`, and the other then restarted. Both served all 20 dropped entries again.

## Cause
A drop was a count in the nodes' memories, and succeeded once one keeper had repeated it. That keeper could be the node itself.

## Fix
A drop is a record in etcd, like a mark. The command ends when every node has taken it, or must have learnt that it has missed a change and stopped serving.
Recorded counts rise by 256, so that they are news to a node that remembers drops for mismatches which the others have forgotten.

Confirmation by every listed node would need no etcd, but misses a node that was removed while frozen.

A node that is away learns that it has missed a change from etcd, from another node, or from the notices that running keepers post on the members. If no other keeper runs when it wakes,
it serves nothing until it has heard from etcd, by the rule of [TF5](TF5.md). `TestANodeThatSleptThroughADropServesNothingThoughNoOtherIsLeftToTellIt` checks that.

## Cost
Without etcd a drop is still passed on, but the command fails. With a node that does not answer it takes 4 s longer. A node that is cut off from etcd during a drop refuses reads until it is back.

## Test
`TestADropHoldsOnANodeThatIsAwayAndOnOneThatRestarts` and `TestADropThatEtcdCannotRecordSaysSo` failed on the commit before the fix. A first version, which looked only after the restart, passed there too.
