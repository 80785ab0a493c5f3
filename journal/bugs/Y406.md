# Y406: A replica shows a discarded write after the failover

## Found by
An independent tester (a model).

## How it showed
A session read it from a replica that was ahead of the promoted one, and then got the older row from the primary, with no error.

## Cause
The new primary's position stands for the query, whose answer was of the old log. `rollout` has no connection to the replica.

## Fix
For `MaxLag` after a restart or a promotion, by the server's own clock, `NeedsPrimary` is true for every session. A replica on the old log follows no more, so after that time it is past the lag that the application has declared.

We had rejected this as a stampede. The other way, a position past the old log's end, would give every such session `ErrWriteLost`.

A like hole was at a share of 0, where a replica's answer went unchecked while its primary was down. It is now refused unless a node answers, as at other shares.

## Cost
A new primary gets all queries of sessions for `MaxLag`. At 0, sessions' queries of replicas are refused while neither the primary nor a node answers.

## Test
`TestASessionThatSawALostWriteOnAReplicaAfterTheFailoverIsTold`. Its query used to read the replica without asking `NeedsPrimary`, which the manual requires. It now asks.
`TestAReplicasAnswerIsNotGivenWhileNothingCanSayWhatItShowed`.
