# L808: concurrent misses of large rows were each read several times (open)

## Found by
An independent tester (a model).

## How it showed
Forty clients each missed a different row of 3 MB, three times over. PostgreSQL read about 300 rows in place of 120.

## Cause
`replies.receive` learns that it has no room only when the row is being sent, and discards it. `Guard.Filled` takes that for any failure, and leases the key again at once, whether or not there is room by then. [N44](N44.md) accepted that cost.

## Fix
None yet. The failed fill should give the row's size, and the guard should reserve that much room before the key's next lease.

## Test
`TestMissesOfLargeRowsAreNotReadAgainWhileThereIsNoRoom` is expected to fail. It counts a guard's leases against a model of the room, and allows each key one read to learn its size.
