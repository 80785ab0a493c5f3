# O804: After etcd is restored under running nodes, the next failover takes no writes (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
etcd was backed up, and the nodes were then reloaded with one more entry in `etcd.endpoints`. etcd and the primary were lost, the backup was restored, and the replica was promoted. Every write to a cached table failed with 25006, and every read was refused, until `freshet promoted`. With unchanged endpoints it held.

The tester also saw a shard's reads refused after a restore that followed a power cut, with a replica down. A node that starts on an etcd which may be a copy renames the home, so the cause may be the same. That was not traced.

## Cause
A change of endpoints gives the records a new home, whose name the keepers leave on the members as a replication slot. The restore brings back the older `home` key. `putBack` leaves that key out, and `state.adopt` then replaces the kept homes with etcd's. Nothing remembers the later home, so its slot is a stranger's, and `Leadership.contested` holds.

`leaveCopy` covers only an etcd with another cluster id, and `beginHome` only one that was emptied.

## Fix
None yet. A node that finds a home in etcd which it knows to have been replaced or renamed should begin the next one from its kept homes, as `leaveCopy` does, before it adopts the records. That home awaits the other nodes, as after any move. It changes when a primary is admitted, so it needs the tests of two clusters and of moves to another etcd.

## Test
`TestARunningNodeKnowsItsHomeAfterEtcdIsRestoredToAnEarlierOne` is expected to fail. It shows the forgotten home, not the failover.
