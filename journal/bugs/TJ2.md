# TJ2: a member that was marked out vouched for a move's copy

## Found by
An independent tester (a model).

## How it showed
Of two replicas, one was marked out and still followed, and the other had lost its link. With `SET freshet.replicas = 1`, as the manual said, the take passed. The replica in service was promoted, and had none of the rows.
Under `acks: quorum` a marked member could answer for the quorum too, though there `freshet status` held up the deletion of the originals.

## Cause
The move only counted replicas, and a count does not say which.

## Fix
The session names the replicas in service, in `freshet.in_service`, and each must hold the log, under either `acks`. A lowered count, other than 0, is refused.
A member with `out: true` at the set-up is no part of a quorum.

Naming those that are out was rejected: a marked member with another `application_name` would still have counted. With the names of those in service, such a mistake is a refusal.

That left a mover who names nobody under `acks: quorum`, since marks are in etcd, where SQL cannot see them. So a quorum no longer vouches for a move: every replica must hold the log, and under
a quorum they are counted by their members' names. A take in the copy's own transaction is refused unless its commit waits for all of them.

A release under a quorum still returns its receipt in one call, as the last release's scripts expect. Every replica has all but its commit record by then. If only a marked member gets that record,
and a failover follows, two shards claim the bucket, and it is not served until it is released again. No row is lost. With `freshet.in_service` that cannot happen.

## Cost
Scripts that lower `freshet.replicas` must change, and replicas need names of their own for such a move. With names, a release always takes two calls.
Under a quorum, a move now needs `freshet.in_service` while any replica is down.

## Test
`TestAMemberThatIsMarkedOutDoesNotVouchForAMove`. `TestAMoveWaitsForAReplicaThatIsDownUntilItIsCountedOut` now names the replica that it counted.
`TestAMemberThatIsMarkedOutAfterTheSetUpIsNoPartOfAMovesQuorum` and `TestATakeDoesNotVouchForRowsThatItsOwnCommitCouldLose` failed without the second fix. They set no mark, since a mark leaves no trace on the shard.
