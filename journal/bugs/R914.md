# R914: A move that is abandoned beside a migration gives a false LOST (open)

## Found by
An independent tester (a model), on real processes. [O901](O901.md)'s fix caused it, and release 0.6 does not have it.

## How it showed
A move was abandoned after step 4, by `freshet.seize` on the old shard. No shard had taken the buckets, and no row had changed. Recorded tokens still got `LOST` in three cases:

- A migration held the table's lock for over 10 s, and rolled back. The seizure also waited those 10 s, while the buckets had no owner.
- A nullable column had been added since the release. This gave no warning.
- The seizure ran at repeatable read.

## Cause
`freshet.try_tables_to_move` turns an error that would pass into a warning, and the seizure then records for good that the rows differ. The warning's detail says to call again, which is too late.
A new column changes the digest, although the columns that were released are the same.

## Fix
None yet. A seizure should fail on a lock or an isolation level, so that it can be called again, and `freshet.check_rows = off` would remain for one that cannot wait. That needs [R913](R913.md)'s fix first.
A release should record the columns of its digest, and the seizure should compare those.

## Cost
None.

## Test
`TestAnAbandonedMoveKeepsItsTrailWhileNoRowChanges` is expected to fail. It has the column and the isolation level, and leaves out the wait for the lock.
