# role-timeout: a role's or the database's `transaction_timeout` ended streams

## Found by
A review (a model).

## How it showed
With a limit of 2 s on the role, PostgreSQL ended a stream's session while its slot waited for an open write transaction.

## Cause
Every other timeout is overridden as a connection starts. This one was not, since PostgreSQL 16 refuses the name. The limit that an attempt at a slot
sets came too late as well: the role's timer was running by then.

## Fix
A stream's session turns it off, where it exists. Since [login-trigger](login-trigger.md), every session sets it.

## Cost
One round trip for each new stream.

## Test
`TestTheRolesTransactionTimeoutDoesNotEndAStream`, which got SQLSTATE 25P04 without the fix.
