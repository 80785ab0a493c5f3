# UL3: a full etcd made the log flap

## Found by
An independent tester (a model).

## How it showed
With etcd's NOSPACE alarm and a dead node, the others logged "etcd does not answer" and "etcd answers again" in turn, for as long as the alarm lasted.

## Cause
A refused write counted as silence, and the next round, which needed no write, as its end. The fix of [TY2](TY2.md) had left the log alone.

## Fix
A write that is refused for lack of space is an answer. The watch of the alarms logs once when the alarm begins, with the remedy, and once when it ends. What a node does is unchanged.

## Cost
The line comes up to 5 s after the alarm.

## Test
`TestAFullEtcdIsLoggedOnceAndNotAsSilent` failed before.
Its first version waited for a round with no write, and failed 2 of 8 starved runs: if the node's own record is still to be written when the alarm comes, every round writes.
