# Y807: a committed `atomic` block raised

## Found by
An independent tester (a model).

## How it showed
The token was late, and the connection then ended. Django's `set_autocommit` raised, and no `on_commit` hook ran.

## Cause
Whether to skip an operation that sends nothing was decided only before the wait for our query.

## Fix
A late query is cancelled at once. If it still runs, the decision is made again after the wait.

## Cost
A late token costs a cancel request.

## Test
`test_a_connection_that_ends_during_a_late_token_fails_nothing_that_sends_nothing`.
