# H508: A seizure was forgotten once its bucket had moved on

## Found by
An independent tester (a model), on real processes.

## How it showed
A seizure left a session's write behind, and the bucket was then moved back. A node that had not seen the seizure, or had restarted without etcd, gave the older row with no `LOST`.

## Cause
The shard's only note of it was in the place that the next release overwrites.

## Fix
Each bucket has a second row in `freshet.released`, with the epoch of its last seizure. A column would have been plainer, but would stop a subscriber to all tables at the upgrade.

## Cost
Twice the rows in that table, and a field in each claim that keepers send.

## Test
`TestASeizureIsReportedAfterItsBucketHasMovedOn` fails without the fix.
