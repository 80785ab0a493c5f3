# late-recovery: A fill was turned away just after its table had recovered

## Found by
CI.

## How it showed
After a `GRANT`, one fill succeeded, and the next got the earlier "permission denied". No answer was wrong.

## Cause
A fill was answered before its batch had ended, and only that end cleared the table's trouble.

## Fix
A successful fill of a troubled table clears it before it is answered.

## Cost
One more lock for each such fill.

## Test
`TestATableWhoseFillsKeepFailingIsTriedRarelyAndAlone`, unchanged. It failed 1 run of 30 without the fix.
