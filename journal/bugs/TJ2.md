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

**What remains (open):** marks are in etcd, where SQL cannot see them. So under `acks: quorum`, a mover who names nobody after `freshet member out` still counts on the marked member, if `synchronous_standby_names` lists it.

## Cost
Scripts that lower `freshet.replicas` must change, and replicas need names of their own for such a move. With names, a release always takes two calls.

## Test
`TestAMemberThatIsMarkedOutDoesNotVouchForAMove`. `TestAMoveWaitsForAReplicaThatIsDownUntilItIsCountedOut` now names the replica that it counted.
`TestAMemberThatIsMarkedOutAfterTheSetUpIsNoPartOfAMovesQuorum` is expected to fail. It sets no mark, since a mark leaves no trace on the shard.
