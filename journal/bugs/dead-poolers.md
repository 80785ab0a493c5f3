# dead-poolers: misses were refused while the replicas' poolers were down, though the primary's worked

## Found by
An independent tester (a model), who followed the manual as a new user.

## How it showed
All three members had a `fill_url`. With two replicas' PgBouncers stopped, 20 of 20 misses were refused.

## Cause
Members were chosen by their probes, which do not go through the pooler. There were three causes, and each showed only once the one before was fixed:

1. The keeper did not remember that a member's fills fail.
2. A fill from the primary needs a look at its locks, which was asked for only while no replica was current.
3. Retries slow down faster than a member's pause grows. So each found one of the two replicas due for another try, and about one first miss in two was still refused.

## Fix
A fill's failure says how far its cause reaches: the table, or the member. The keeper treats that as it does a lock, with one fill at a time there. Only a miss's first attempt is such a try,
and the primary's locks are looked at while no replica can fill.

In six runs, the slowest of 50 misses after both poolers had stopped took 74 to 136 ms, and none was refused.

## Cost
Up to four misses a second for each dead pooler take 20 ms longer.

## Test
`TestMissesGoToThePrimaryWhileTheReplicasPoolersAreDown` and `TestAMissThatTwoReplicasHaveFailedGoesToThePrimary` fail without the fix.

## Poolers that hang
A pooler that hangs was known only once a connection to it timed out. We had reasoned that two would have misses refused for 3 s. A test on real processes had nine in a row refused, over 10 s.
Retries took turns on the two replicas, and a fill that fails for being late says nothing of its member.

A replica that has answered no fill for 150 ms, beyond four usual fills, now counts as failing until it answers one. In the same test no miss was refused, and the first two took 0.3 and 0.4 s.
The cost is that fills go to the primary while all replicas stall for that long.

`TestMissesGoToThePrimaryWhileTheReplicasPoolersHang` and `TestAMissGoesToThePrimaryInTimeIfTwoReplicasAnswerNoFill` fail without that.
