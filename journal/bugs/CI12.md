# CI12: a test of held rows raced with the pipeline that it had sent

## Found by
CI.

## How it showed
`TestRowsThatCannotBeSentYetAreBounded` failed with "the cache was not called". Run many times at once, it failed 4 times in 128.

## Cause
The test was wrong. It answered the first of 17 reads with large rows while the node was still starting the others. A connection that holds many rows runs no further request until its first read is answered, which the test did last.

## Fix
The test lets all 17 begin before it answers any. It expects the same replies.

## Cost
None.

## Test
The same test passed 161 times of 161, beside the old one.
