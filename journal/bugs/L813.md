# L813: probes delayed the application's writes beside a job with many locks (open)

## Found by
An independent tester (a model).

## How it showed
A job held 600,000 advisory locks. A third to a half of the application's writes then took over 50 ms, against 1% with no node running. With a million locks, 44% of cached reads were refused too.

## Cause
PostgreSQL holds its whole lock table while it copies it for `pg_locks`. Each keeper reads that view every 2 s (`bidInterval`), to bid for a share that its healthy partner holds. `alteringSQL` reads it too, as does `shownSQL`. None of them slows down when the view is slow.

## Fix
None yet. Bid only while nodes do not report the partner well, and double the interval after each failed bid. Then give each connection a budget of time in `pg_locks`. That part needs care, since proofs wait for the other two readings.

## Test
`TestAKeeperWhosePartnerKeepsItsShareSeldomReadsAllLocks` is expected to fail. It counts the bids' statements, and not the other readings.
