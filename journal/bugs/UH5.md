# UH5: a paused keeper ignores what etcd says of a standby that has left (open)

## Found by
An independent tester (a model), who was asked to break the fix of [UG1](UG1.md).

## How it showed
On two nodes, one was paused while an unlisted standby connected and was promoted. The other saw it leave, recorded that, and was killed. The first then served the old primary's rows, also to strict reads, and overwrote the record: 5 of 5.

## Cause
A running keeper takes missing standbys from another keeper, but not from etcd, whose record may be older than a pardon.

## Fix
None was built, for lack of time. Left to try: take them from etcd too, if the record carries an operator's word no older than the keeper's.

## Cost
None.

## Test
`TestAKeeperLearnsFromEtcdOfAStandbyThatADeadOneSawLeave` is expected to fail.
