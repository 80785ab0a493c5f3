# Y911: A read in a pool's thread hid a lost write (open)

## Found by
An independent tester (a model).

## How it showed
A failover undid a Django view's write. The user's next views read in a pool's thread, and got the older row. The 409 came only when a view read in its own thread. Release 0.6 has this too.

## Cause
`Cache._read` makes such a read strict, but it carries no open request's token, so no node can see the loss.

## Fix
None yet. The Node.js package [refuses such a read](J903.md).

## Test
`test_a_read_that_is_adrift_gets_no_row_before_its_request_hears_of_a_loss` is expected to fail.
