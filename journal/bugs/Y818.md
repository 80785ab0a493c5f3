# Y818: a pool's ping counted as a write

## Found by
An independent tester (a model).

## How it showed
With `pool_pre_ping`, a session that had only read got `LOST` after a failover.

## Cause
An empty statement did not begin as a read does.

## Fix
It is no write.

## Cost
None.

## Test
`test_a_ping_or_a_leading_comment_is_no_write` and `test_the_manuals_line_wraps_an_engine_that_is_in_use`.
