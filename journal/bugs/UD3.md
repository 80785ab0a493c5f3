# UD3: a database's own `transaction_timeout` kept a half-sent fill alive

## Found by
An independent tester (a model), who was asked to break the fix of [TX3](TX3.md).

## How it showed
The database had a limit of 10 minutes. A pooled fill that was half sent kept its lock for the 25 s that were watched.

## Cause
`BEGIN` starts the timer with the session's value, and PostgreSQL does not restart a running one.

## Fix
A fill sets the limit to zero first, which stops the timer.

## Cost
One more setting in each pooled transaction.

## Test
`TestAPooledFillThatIsHalfSentGivesUpItsLock` now gives the role a limit, and fails without the fix.
