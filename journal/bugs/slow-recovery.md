# slow-recovery: saved rows were refused when PostgreSQL took a minute to return

## Found by
An independent tester (a model).

## How it showed
A node started 66 s before its database, as after a power cut of both. It gave up a file that had nine minutes left, and came back empty.

## Cause
The minute that bounds how long a node notes changes for a file also ran while the node had no feed.

## Fix
That minute begins with the feed. Until then the load waits, ever less busily, for as long as the file has not expired.

## Cost
None.

## Test
`TestNodesThatAllRestartServeTheirRowsWithNoFill/the_members_take_over_a_minute_to_return`.
