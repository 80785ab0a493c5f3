# Z405: A reader of an untouched row gets `LOST` (open)

## Found by
An independent tester (a model), on real processes. The fixes of [P203](P203.md) and [P201](P201.md) caused it.

## How it shows
No replica receives the log, and a session misses on a row. A failover then discards that log, under `acks: primary` or after the list of standbys has become `*`.

## Cause
A fill by a scout's word has its bounds, and so its token, at the end of the primary's log.

## What was tried
No change. To lower the bounds would also lower the position to which that read settles the session's other tokens. The row's version must first be kept apart from its bounds.

## Test
`TestAReaderOfAnUntouchedRowLosesNothingWithLogThatNoReplicaHad` is expected to fail.
