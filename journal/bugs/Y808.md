# Y808: pages that only read waited for replicas

## Found by
An independent tester (a model).

## How it showed
With a quorum's replicas down, two `SELECT`s took 11 to 20 s.

## Cause
They were taken for writes. `freshet.token` waited 10 s, and the next statement waited for it.

## Fix
- A late query of the wrapper's is cancelled, and again each second that it runs on.
- In a transaction the server says whether anything was written. If not, no token is asked for. A ticket is taken only for logged rows, whose commit waits anyway.
- A leading comment, and `to_char`, make no write.

At first a statement that only may have written also got less time for its token, and none after a late one. That [hid lost writes](Y903.md), and was undone.

We wanted `statement_timeout` in place of a cancellation. But `freshet.token` records its position only if it begins its query, and a timeout does not end a commit's wait for replicas.

## Cost
While the replicas are down, a `SELECT` under autocommit that calls an unknown function still waits for `timeout`. For the ticket's check, see [the costs](../python-ownership.md#cost).

## Test
`test_what_would_not_wait_for_stalled_replicas_does_not`.
