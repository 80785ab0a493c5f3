# TJ10: `doctor` gave buckets back to a shard that no longer had their rows

## Found by
An independent tester (a model).

## How it showed
A shard that had taken a bucket was set up afresh, and so lost its claim. `doctor` saw an unfinished move, and said to seize the bucket on the old shard. Its rows then read as absent.

## Cause
For a released bucket with no owner, `doctor` ignored the take that the nodes remembered, and put no condition on abandoning the move.

## Fix
If a take later than the release is remembered, `doctor` names that shard and prints the `seize` for it. If none is, it says to seize on the shard that has the latest rows. Both advise `take` only for rows that have not been written since.

## Cost
None. `seize` still checks nothing, by design.

## Test
`TestBucketsAreNotGivenBackToAShardThatHasLostTheirRows`.
