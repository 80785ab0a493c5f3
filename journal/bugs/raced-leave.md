# raced-leave: A node that stopped just after etcd had lost its data failed to leave

## Found by
A rehearsal of CI, in which `TestARolloutEndsThoughEtcdLosesItsDataHalfWay` failed once. Its output was not kept.

## How it showed
150 runs on a busy machine passed. With the test's process stopped at random for up to 2.2 s, 2 of 168 failed: "leave the cluster: another node wrote first".

## Cause
A node removed its keys in one try, on condition that its liveness key had not changed. That key can lapse meanwhile.
By reading, a node could also leave before it had struck itself off those that a new [home](O202.md) awaits. No primary was then admitted until `freshet stopped`.

## Fix
A leaving node puts back what etcd lacks, arrives, and removes its keys. It tries again after a race.

## Cost
Such a node can take a few seconds longer to stop.

## Test
`TestANodeLeavesThoughItsLivenessKeyLapsesMeanwhile` and `TestANodeThatLeavesBeforeItsTurnToArriveIsNotAwaited` failed before.
