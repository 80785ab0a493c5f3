# take-advice: a failed take advised a copy that would lose writes

## Found by
A review (a model).

## How it showed
A failover or a restore undoes a take, and the application goes on writing to the new shard. The manual said to repeat the take. That fails with FR001, which said to copy the rows again.
Doing so overwrites the new writes, and empties the buckets if the originals have been deleted.

## Cause
The advice assumed that the old shard has the latest rows. A shard that has lost its take has no trace of it, so only the mover knows.

## Fix
The error names that case first, with the `freshet.seize` that keeps the rows, as `freshet doctor` already did. The manual says so too.

## Cost
None.

## Test
`TestATakeThatIsRepeatedAfterWritesDoesNotAdviseToOverwriteThem`.
