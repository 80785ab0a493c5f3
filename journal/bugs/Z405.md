# Z405: A reader of an untouched row gets `LOST`

## Found by
An independent tester (a model), on real processes. The fixes of [P203](P203.md) and [P201](P201.md) caused it.

## How it shows
No replica receives the log, and a session misses on a row. A failover then discards that log, under `acks: primary` or after the list of standbys has become `*`.

## Cause
A fill by a scout's word has its bounds, and so its token, at the end of the primary's log.

## Fix
The guard also says since which replicated position the row has stayed the same. That is its version, and the stored entry's bounds.
The reads that wait for the fill keep its own bounds as their evidence, since those decide how far a session's other tokens are settled.

## Cost
One field in a fill's result, which def741c ignores. Later hits on such an entry need the scout.

## Test
`TestAReaderOfAnUntouchedRowLosesNothingWithLogThatNoReplicaHad` was expected to fail, and passes.
