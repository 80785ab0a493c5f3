# T807, T808: A job on every materialized view made writes slow, and tickets lost

## Found by
An independent tester (a model), on real processes.

## How it showed
After a refresh of `freshet.restored`, writes cost 4 to 10 times as much (T807). After the view had been emptied and filled, each later ticket got `LOST` at a clean restart (T808).
Our own test then showed that a job's open transaction also held up a new connection's first ticket.

## Cause
[The view](U401.md) was both the occasion to draw a restore's number and the place that kept it. `freshet.run_key` had the name of its file, which each refresh and `VACUUM FULL` changes, so old and new plans overwrote each other's note.
An emptied view drew another number, which changed the tickets' name of the database unknown to the nodes.

## Fix
The view's first refresh writes the number into the text of `freshet.drawn_number`, and discards all plans. No token or ticket reads the view for it. `run_key` has only whether the view was ever refreshed, which its file's number shows.

| Where to keep the number | Verdict |
| --- | --- |
| In the view, with nodes and plans following each change | Emptying it would still give earlier tokens a false `LOST`. |
| In a sequence | Jobs reset those too, and a store is not undone with its restore. |
| **In a function's text, with the view's oid** | Chosen. A dump carries it to a view that has never been refreshed, where it counts for nothing. |

## Cost
A restore's last refresh now replaces a function. An upgraded shard keeps its view and its number.

## Test
`TestAJobOnEveryViewNeitherHoldsUpNorLosesATicket` and `TestNoPlanKeepsAValueThatARestoreOrARefreshHasChanged` failed. `TestOnlyARestoreDrawsANewNumber` now also empties and rewrites the view.
