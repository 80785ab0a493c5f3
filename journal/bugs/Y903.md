# Y903: One late packet hid a later write's loss

## Found by
An independent tester (a model).

## How it showed
A token came 0.4 s late. Another user then wrote by `SELECT book()` on that connection, a failover undid it, and the session read the older row with no `LOST`.

## Cause
[Y808's fix](Y808.md) gave a statement that only may have written a quarter of the timeout, and after a late token asked for none for 10 s. But a call of a function is a usual way to write, and trouble is usual before a failover.

## Fix
Both rules are gone. Each statement that may have written asks for its token, and waits the whole timeout.

## Cost
While a quorum's replicas are down, each `SELECT` under autocommit that calls an unknown function takes `timeout`, as in Node.js. It took a quarter of that, once in 10 s.

## Test
`test_a_silent_server_holds_back_no_result_and_costs_no_later_write_its_token` and `test_a_write_by_a_function_waits_the_whole_timeout_for_its_token`.
