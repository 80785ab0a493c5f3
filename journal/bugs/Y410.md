# Y410: A browser was told of a stranger's lost write

## Found by
An independent tester (a model).

## How it showed
Two browsers had one address and agent, and the cookie `consent=yes`.

## Cause
[Merging cookies](TI2.md) took any cookie for a login.

## Fix
Only a value of 16 bytes or more counts. That is still a guess: strangers with one address and agent, whose long cookies are all the same, share positions. To merge only positions of the same logs would leave a cookie for each shard and process.

## Cost
None.

## Test
`TestNoBrowserGetsAnothersShardOrWaitsForItself`.
