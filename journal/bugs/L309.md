# L309: a member that was restored from a dump admitted itself

## Found by
An independent tester (a model).

## How it showed
A listed replica was replaced by a new cluster with a full dump, which the nodes could not log in to. It took a write, and strict reads went on giving the old primary's row.

## Cause
Any new cluster on its first timeline admitted itself. Keepers read the record in place of that member's answer, which is sound only if it holds its writes.

## Fix
If the shard has replicas, a new cluster admits itself only under the host name and port of the last admission. That is the named member, whose answer no record replaces.

To distrust a member that refuses the login was rejected: a firewall gives the same stale reads.

## Cost
A dump or `pg_upgrade` of such a shard needs an admission anywhere else, as a base backup does. That includes a staging copy.

## Test
`TestADumpOfAShardWithReplicasTakesWritesOnlyInThePrimarysPlace` failed before.
