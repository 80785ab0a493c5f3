# R504: A quorum was refused once Patroni had demoted its primary

## Found by
An independent tester (a model), under Patroni 3 and 4. def741c has it too.

## How it showed
Patroni lost its etcd, and restarted the primary as a standby. All members answered, and every read was refused until the next promotion.

## Cause
The replicas connected to it again. Only a primary's answer could show that a new connection was not to a restored server.

## Fix
The demoted server's answer does too, while it follows nobody, shows that replica's connection, and has a log that ends at the replica's very byte. The same coincidence already verifies a replica beside an idle primary.

## Cost
None. A replica that gains log over the new connection still stops counting until the promotion, since nothing shows whose log that is.

## Test
`TestAQuorumIsServedWhileItsPrimaryIsDemoted` failed before. `TestReplicasThatReconnectCountOnlyBesideThePrimarysOwnLog` has the limits.
