# R904: A stalled commit to a newly published table left its replaced row cached

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `interlock: off`, a table was added beside an open transaction that had updated it. That backend later stalled between the flush of its commit and showing it, and the row was read meanwhile.
The replaced row was then served until a spot check picked it, also to reads with a later token.

## Cause
A primary's fill took `Log.Checked` as its lower bound, since validation waits until each streamed commit shows. The stream has no record of this commit, so nothing waited.
When the writer ended, the table's floor became the log's end. That was the fill's own bound, so the row was kept.

## Fix
The stream vouches for a table only if the primary's own probe does not list it as straddled. Otherwise the bound comes from a look at the primary's locks, as it does with no stream (`Reader.Shown`).
A partition that is left out of its publication keeps its table straddled, so the same rule covers it. On real processes, under the default interlock, a write behind such a partition's row filter was stale until the next write before the fix, and is not after it.

The first idea was to go by `trust.straddled`. That is not enough: a replica can end the doubt while the primary still hides the commit, and the simulator shows a stale row that way too.

The simulator had missed all this because its streams kept an empty record of such a commit.

## Cost
While a table is straddled, each probe of the keeper that streams from the primary also lists the writers' locks, at most once in 20 ms. That is one more round trip.
A probe's new connection takes the writers that are open then for old ones. Until they end or are seen not to be committing, a lone primary's rows of their tables are served but not stored.
If the keeper itself is new, misses of those tables wait for the same.

## Test
`TestHistoriesOfALonePrimary` with the flaw `hidden-straddle`, and `TestAPrimaryIsNotTakenToShowAnUnstreamedCommitThatItsReplicasDo`.
