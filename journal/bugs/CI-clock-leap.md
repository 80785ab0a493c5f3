# CI-clock-leap: a test failed when the machine's wall clock leapt

## Found by
A run of the end-to-end tests (by a model).

## How it showed
`TestRestartsBesideAnOpenTransactionCostNoEntry` waited a minute for its shard to be fresh. Its streams, on two members, had ended within 20 ms of each other.

## Cause
The wall clock leapt by about 36 s. The test took 68 s by the monotonic clock while its logs span 102 s, and a separate logger of the load has a gap at the same moment.
Both streams ended as that gap did, presumably by `wal_sender_timeout`, which goes by the wall clock. The servers' logs were not kept.
The test keeps a write transaction open, so with no slot left to copy, no stream could start.

## Fix
None. The test demands that one stream outlives each restart, and no answer was wrong.

## Test
It then passed 24 of 24 under the race detector.

## A lock that ended a millisecond early
In CI at a4712253, `TestAFrozenHolderLosesItsLocksAndLearnsOfIt` measured 999.05 ms of a lock's 1 s. By the order of the log, its package ran at about the time of such a leap.
PostgreSQL leaves the alarm of an earlier timeout pending, and when that rings, asks the wall clock whether the present one is due. After a leap it is, so the session ends a second after the query before the last. That fits, but we did not stage it.
The test now measures by the wall clock, as the server does, with the same limit.
