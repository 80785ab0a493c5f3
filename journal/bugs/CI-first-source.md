# CI-first-source: six tests needed a lone node to choose the replica's stream

## Found by
A run of the end-to-end tests (by a model) in which each node's first connections were held back for 1.5 s.

## How it showed
`TestAPrimaryWithoutReplicasOrAStreamServesBesideALockOnAnotherTable` waited a minute for a stream on the replica. The node was fresh, by a stream on the primary.

## Cause
The tests were wrong. A keeper waits a second for all members before it chooses a source, and then goes by the first answer. A lone node does not leave a stream that works.

## Fix
The six tests that need the replica's stream end any on the primary, before their history begins. Their checks are unchanged.

## Cost
None.

## Test
Each passed 16 of 16 under the race detector.
