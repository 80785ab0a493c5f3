# A `pg.Query` timed out while it waited for its token

## Found by
An independent tester (a model), by reading. A test then showed it.

## How it showed
A statement that had committed got "Query read timeout". In pipeline mode the driver would also close the connection.

## Cause
The wrapper holds back the end of a query object until its token has come. The driver stops its timer only at that end. A cursor ignores the late error.

## Fix
Before it waits, the wrapper calls the driver's callback, which stops the timer, with the application's own muted.

## Cost
None.

## Test
"a pg.Query's query_timeout does not count the wait for its token", in clients/node/test/invisible.test.ts.
