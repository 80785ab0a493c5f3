# J208: the removal of a dead replica refused misses

## Found by
An independent tester (a model).

## How it showed
When a dead replica was taken off the list under Patroni, all misses were refused for about 2.6 s.

## Cause
The second keeper keeps its list for 3 s. It could then no longer read the record in place of the dead member, so it had no proofs and could not spend. Yet it held on to both shares' locks, as it does through an election in etcd.

## Fix
If the new list only lacks some replicas, the record goes on speaking for them, and the named primary's lock goes on counting. After any other change, a keeper that cannot use its locks lets go of them soon.

The second part alone left 0.4 s of refusals, while the first keeper restarted.

## Cost
None.

## Test
`TestMissesGoOnWhileADeadReplicaIsTakenOffTheList` failed before.
