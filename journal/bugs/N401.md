# N401: Another `Rollout`'s shorter `MaxLag` hid a session's write

## Found by
An independent tester (a model).

## How it showed
A session wrote, and polled through a `Rollout` with a lag of 2 s. One with 10 s then sent it to a replica that was 9.5 s late.

## Cause
The note that the replicas have caught up did not say for which lag.

## Fix
Its name has a digest of the lag, and a `Rollout` heeds only its own.

## Cost
One more note for each further `MaxLag`.

## Test
`TestReplicasThatHaveCaughtUpForOneLagHaveNotForALongerOne`.
