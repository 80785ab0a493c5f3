# A cancelled commit could hang

## Found by
A reviewer (a model), by reading.

## How it showed
A cancellation that came during the ticket's query was spent on it, and the `COMMIT` then waited for stalled replicas without limit.

## Cause
The wrapper took it for a failed ticket.

## Fix
A cancellation that is neither ours nor `statement_timeout`'s rolls the transaction back and is raised, as one early in a `COMMIT` is. So is an interrupt, or a task's cancellation.

Our first version could be interrupted again while it rolled back, and then skipped the application's next `commit` as if it had nothing to send. Such a connection is now closed.

## Cost
None.

## Test
`test_a_commit_that_is_cancelled_during_its_ticket_ends` and `test_a_commit_that_is_interrupted_twice_is_not_then_called_done`.
