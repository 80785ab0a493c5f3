# CI-swamped-bench: a test of the bench was swamped on 8 cores

## Found by
CI, on 8 cores.

## How it showed
`TestSessionsTravelBetweenApplications` failed in one of two full runs, with no violation. Its generator sent 99% of its calls late, and used 7.9 s of processor time in 4 s. The machine was otherwise idle. Five more runs of that test passed.

## Cause
Inferred to be [CI-late-generator](CI-late-generator.md)'s: four sessions hold many pending tickets under a late stream, each answer merges them, and the race detector makes that over ten times as dear. We did not profile this run.

## Fix
CI runs the bench's tests without the race detector, and `make test-race` runs them with it on 32 cores. No limit or workload changed. The merge's cost is still open, so that run can fail in the same way.

## Cost
CI alone no longer finds a race that only the bench shows.

## Test
That test.
