# TA3: after a rolled-back savepoint, a write to a new partition or a newly published table was never streamed

## Found by
A review (a model) suspected it, and an independent tester (a model) showed it.

## How it showed
A transaction had a savepoint open while another session attached a partition. A bulk insert in the savepoint failed and was rolled back. The transaction then updated
a row of the new partition. The old row was served, to strict reads too.

## Cause
When PostgreSQL sends a segment and finds its subtransaction aborted, `ReorderBufferResetTXN` discards the rest of the transaction's buffer, with the catalog snapshots that concurrent DDL queued there.
Later changes are decoded under the old catalog, in which the partition is not published. We waited only for transactions that held a lock on the table when it was published.

## Fix
A commit that came in segments names each table that changed, or gained a partition, while it may have been open. That holds whether the commit or the probe arrives first.

Going by Stream Abort would be narrower, but the server sends none for a subtransaction that it has spilled to disk.

## Cost
A transaction that passes `logical_decoding_work_mem` empties such a table when it commits. If it is older than the keeper, whose stream is then a copy, it empties all of the shard's tables.

## Test
`TestAWriteAfterARolledBackSavepointIsSeenInANewPartitionOrTable` served the old row in all four cases without the fix.
`TestACommitInSegmentsNamesTheTablesThatChangedWhileItWasOpen` has both orders of arrival.
