# watch-two-sets: a repeated call could hide a change for ever

## Found by
An independent tester (a model), by reading.

## How it showed
A library or a load balancer repeats a set's first `FCALL_RO watch` on node B, since A is slow. Both now have the set. A's reply, with a newer row, is lost.
The second call goes to A, which finds it in turn, has no change to tell, and gives a lease. The client takes B's row for current until the next write.

## Cause
`SEQ` counted the client's calls, which says nothing of whose replies it had.

## Fix
Each reply gives the next `SEQ`, and each set counts from a random number. A set in frames belongs to its connection, and never had the fault.

## Test
`TestWatchesFollowWritesThroughFaults` makes those three calls.
