# Q209: Two harmless migrations dropped every row

## Found by
An independent tester (a model), on real processes.

## How it showed
Widening a `varchar` key, or adding a nullable column under a look-up with `key` and `where`, had all rows read again.

## Cause
The table's shape included the key's constraint, which PostgreSQL makes anew. And only plain rows were patched with new columns.

## Fix
A table is the same while it keeps either its constraint or its index's file. That is a second mark beside the old one, so that an upgrade drops nothing. A sole row is patched like any other.

## Cost
One ignorable field in the nodes' messages. Widening a partitioned table's key still drops its entries.

## Test
`TestAWiderKeyAndAColumnUnderAWhereCostNoFill`.
