# F149: A tracer's comment cost a token its record

## Found by
An independent tester (a model).

## How it showed
A write, its commit and its token were one query, with a comment at its end. After a crash of the node and the primary, the write was there and its token got `LOST`.

## Cause
`freshet.called_last` matched the query's raw text. `freshet.called_alone` had a stripper of its own, which knew no nested comment, dollar quote or `E` string.

## Fix
Both go by `freshet.bare_query`, which uses the event triggers' stripper, and by one pattern for the call. A comment that is nested over three deep still costs the record.

## Cost
None for the Go client, or for a query that is only the plain call. A query with 5,000 dollar quotes took 116 ms where it took 7, as the best of three on a crowded machine, since each is now read as a string.
The stripper's lookaheads first made a query of 1 MB take 937 ms. Without them it takes 36, and took 39 before.

## Test
`TestCommentsAnywhereInAQueryCostATokenNoRecord` failed before. `TestWhatLooksLikeACommentHidesNoWriteBehindAToken` guards the other side.
