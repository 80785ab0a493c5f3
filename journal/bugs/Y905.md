# Y905: A pool's thread wrote through a view unseen

## Found by
An independent tester (a model).

## How it showed
A Django view had a pool's thread write through a view, in a transaction, and then read the older row.

## Cause
Only a commit in a session asked the server whether it had written.

## Fix
So does one of code that has no session or a finished one, while a request is open. A watch of such code now also tells the open requests of its rows, as a read did.

## Cost
One round trip for such a transaction that only reads.

## Test
`test_a_transaction_that_is_adrift_is_asked_whether_it_wrote` and `test_a_row_of_a_watch_that_is_adrift_makes_open_requests_strict`.
