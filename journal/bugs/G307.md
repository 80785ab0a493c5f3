# G307: A reload ended while nodes still returned a removed column

## Found by
An independent tester (a model), on real processes.

## How it showed
For 20 to 110 ms after `freshet reload` had ended, plain reads had a column that the file no longer listed. With a distant database, a changed `relation` gave the old one's rows for 0.9 s.

## Cause
The reload waited until every node had the new settings. Entries went only when a keeper's new catalog arrived. A node without etcd did not even wait for itself.

## Fix
To drop the entries with the settings is not enough, since a keeper that has yet to follow would fill them again.
So a catalog now has a digest of each table's settings, and a node serves a table from a shard only while that is its own. That covers hits, fills, local reads, and a table that is no longer cached.

A node keeps its catalog while the fingerprint stays. One that came from an old keeper, in an upgrade, would lack the digests until the first change, so the node asks a new keeper for it again.

## Cost
Reads of a changed table wait for the keepers, and are refused if the shard is out of reach. Messages have two new fields, which old nodes ignore. Old keepers give no digest, so the gap stays until they are replaced.

## Test
`TestATablesFormerSettingsAreGoneWhenItsReloadEnds` and `TestATableIsServedOnlyUnderTheNodesOwnSettings` fail without the fix.
