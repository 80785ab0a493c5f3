# late-page: A page of statuses that was read late could exceed the origin limit

## Found by
The simulator: seed 81019561 of `TestRandomFaults` with tickets at 811cf404, one of 100,000.

## How it showed
A keeper paid for a page and sent its probe to a primary that was paused. The primary woke a second later and read the page, beside a full second of fills: 21 reads under a limit of 20.

## Cause
A fill's query checks its permit against the member's clock. A page's permit was checked only when the probe left.

## Fix
A page's query has the same check. A void one reads nothing, and the keeper pays again.

## Test
That seed, and the page with a past permit in `postgres/probe/tickets_test.go`.
