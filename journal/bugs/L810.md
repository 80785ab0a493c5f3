# L810: beside a large open job, hits became 200 times slower (open)

## Found by
An independent tester (a model).

## How it showed
Beside the job of [L802](L802.md), a writer committed 1,000 updates of 70 kB a second for 30 s. A thousand hits took 320 ms in place of 1.4 ms, and recovered 144 s after the last write.

## Cause
Each such commit became a filter. `Shard.apply` appends it to `View.Filters`, which has no bound. Every hit asks them all, and so does the sweep for every entry. So each sweep takes longer, and finds more filters when it ends.

## Fix
None yet. L802's fix takes away the usual source. The list also needs a bound: send a small set of hashes as a list, keep those of all commits in one table from hash to position, and past a few real filters drop their tables.

## Test
`TestAHitAsksOnlyAFewFilters` is expected to fail. It counts the filters after 500 commits with no sweep between.
