# Y901: A committed write hung on a silent server

## Found by
An independent tester (a model).

## How it showed
With libpq 16, the primary fell silent after a write. The result came after 10 s, and all threads stood still meanwhile.

## Cause
[Y808's fix](Y808.md) called `cancel_safe`. Before libpq 17 that is `PQcancel`, which has no time limit, and psycopg-c 3.2.3 calls it holding the GIL.

## Fix
The wrapper [sends the request itself](../python-cancelling.md), on a socket that never blocks.

## Cost
A silent server holds a result back for twice `timeout`, where release 0.6 took one.

## Test
`test_a_silent_server_holds_back_no_result_and_costs_no_later_write_its_token`.
