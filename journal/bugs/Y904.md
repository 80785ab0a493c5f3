# Y904: The wrapper cancelled the application's statement

## Found by
An independent tester (a model).

## How it showed
A token's query and the request to cancel it were both late. The next `UPDATE` failed with `QueryCanceled`.

## Cause
`cancel_safe` timed out with its request on the way. The next operation sent a second, and took that one's receipt for both.

## Fix
A connection has [one request at a time](../python-cancelling.md), which is kept until the server has hung up on it. No statement is sent before that.

## Cost
A connection whose request stays unanswered for 10 s after the query's end is closed, so its next statement fails unsent.

## Test
`test_no_statement_is_sent_while_a_request_to_cancel_is_on_its_way`.
