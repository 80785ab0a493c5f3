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

A second tester (a model) found the cost linear, but steep. A long query is now not stripped at all if it begins with neither the call nor a `COMMIT`, and has only plain comments after its last call.
These are means of three runs in ms, on a crowded machine, of a write with a comment at each end, its commit and its token:

| The write has | Release 0.5 | First fix | Now |
| --- | --- | --- | --- |
| 5,000 `$$` strings | 12 to 15 | 267 | 10 |
| 20,000 strings with 40 tags | 33 to 39 | 4,340 | 34 |
| 20,000 plain strings | 80 to 82 | 244 | 23 |

## Test
`TestCommentsAnywhereInAQueryCostATokenNoRecord` failed before. `TestWhatLooksLikeACommentHidesNoWriteBehindAToken` guards the other side.
