# Y811: the line for SQLAlchemy missed open connections

## Found by
An independent tester (a model).

## How it showed
After `create_all` at start-up, ten sessions of ten missed their writes.

## Cause
The manual's line listened only for new connections.

## Fix
`cache.wrap(engine)` wraps a connection when it is taken from the pool, and before each statement. The old line does what it did, since a connection does not lead to its pool.

## Cost
One test of an attribute for each statement, in an event of SQLAlchemy's.

## Test
`test_the_manuals_line_wraps_an_engine_that_is_in_use`, which runs the manual's text.
