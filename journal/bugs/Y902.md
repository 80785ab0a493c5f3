# Y902: The token's query stranded notifications

## Found by
An independent tester (a model).

## How it showed
An application with a handler waited in `select` for its connection, and slept through 24 of 30 notifications.

## Cause
[Y812's fix](Y812.md) left them in libpq, so the socket was not readable and no handler had run.

## Fix
If the connection has handlers, they are called once the session has its token. Otherwise the notifications stay in libpq, for `notifies()`.

One that has left the socket cannot be put back. So a program that waits in `select` with no handler must look for notifications first, as after any statement.

## Cost
None.

## Test
`test_a_notification_that_comes_during_a_token_reaches_its_handler`.
