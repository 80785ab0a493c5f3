# Y809: a 500 used up a `LOST`

## Found by
An independent tester (a model).

## How it showed
A later middleware's read, or one in a `TaskGroup`, gave 500 with a token that no longer had the loss.

## Cause
Django shows `process_exception` only a view's exceptions, and a group is no `FreshetError`.

## Fix
If a request was told of a loss, any status from 500 up becomes 409. The middleware also hears of later middleware's exceptions, and opens groups.

## Cost
None.

## Test
`test_no_server_error_uses_up_a_loss` and `test_a_failed_read_has_its_status_wherever_it_was_made`.
