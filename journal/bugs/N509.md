# N509: A pool that reached two primaries hid a lost write (open until both have answered)

## Found by
An independent tester (a model).

## How it showed
After an asynchronous failover the old primary ran on, and one pool had connections to both. Under `rollout`, 26 of about 2,500 writers then read the older row with no error.

## Cause
The query ran on one server, and the other vouched for the write. The nodes refused the shard, which a query must outlive.

## Fix
Once a former run answers again, that shard's primary is not believed for 10 s. In four runs of the tester's script 0, 6, 0 and 11 reads were still wrong.

Until a process has heard both, its questions get the same answers as from a healthy primary beside nodes that refuse. `rollout` cannot see which connection a query took. To refuse there too would end fallbacks for every writer.

## Cost
Sessions' queries of that shard need a node with the same row, until 10 s after the pool last changed sides.

## Test
`TestAPoolThatHasLedToTwoPrimariesVouchesForNothing`. `TestADeposedPrimaryDoesNotVouchBeforeItsSuccessorIsHeard` is expected to fail.
