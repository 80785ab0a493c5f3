# CI-monitor-phase: a test took a spot check for a refill

## Found by
`make test-race`.

## How it showed
`TestAReloadChangesTheCopiesWithNoRefill` counted one refill in 2,000 reads. It did so again in 2 of 360 steps, on 32 cores under the race detector.

## Cause
The test allowed each node's monitor one read for each second begun. But a monitor's read can wait. Both repeats had 5 reads by four nodes in 0.96 s: one for each node early on, and one in the last 40 ms.

## Fix
The test was wrong. It now wants no fill for any client's read, by the nodes' own counts, where up to four had passed for spot checks. The count at the database stays, with one more read for each node.

## Cost
None.

## Test
That test.
