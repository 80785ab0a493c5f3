# CI-race-session: the upgrade's test stalled under `make test-race`

## Found by
`make test-race`.

## How it showed
Both cases of `TestTheLastReleaseIsUpgradedAndBroughtBackWithNoRefusal` failed, on 32 cores at d5803dac. One had a refused read, and the other a row that was no longer in memory. Their nodes' probes of all members had timed out together, twice, within the same seconds.

## Cause
Inferred: the tests' process stalled, and it runs the proxies of those probes. The run lacked `CI=true`, so that process had no session of its own, and [shared one](../test-time.md#why-a-crowded-machine-failed-tests) with the simulator.
Why the row went is not traced.

## Fix
The manual's command has `CI=true`. The end-to-end tests then passed in one run, part of it beside the simulator. That does not prove the cause.

## Cost
None.

## Test
None.
