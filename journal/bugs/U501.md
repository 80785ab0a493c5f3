# U501: A smart shutdown waited for fills that came by `fill_url`

## Found by
An independent tester (a model).

## How it showed
`pg_ctl stop -m smart` hung in 4 runs of 4, and ended at once with `url` alone.

## Cause
[The fix](smart-shutdown.md) closed connections by the member's `url`, and these were kept under its `fill_url`.

## Fix
It closes both.

## Cost
None.

## Test
`TestAFillURLHasItsOwnLoginAndIsHungUpWithItsMember` hung before.
