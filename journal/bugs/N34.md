# N34: `release` trusted a declared quorum

## Found by
An independent tester (a model).

## How it showed
With `synchronous_standby_names` cleared under `acks: quorum`, `release` gave its result at once, and a failover undid it.

## Cause
`await_replicas` returned at once if the shard was declared a quorum.

## Fix
The quorum counts only if the settings bear it out: some names, all of members, and a durable default. The synchronous replicas must then be seen to hold the log. Otherwise every replica must.
A transaction can stay open after its receipt, so a deferred trigger checks again at its commit.

Giving every receipt only at a second call would be simpler, but breaks scripts that call once under a quorum. What is left is a replica that goes in the instant of the commit, whose wait an operator
then ends. If a failover undoes that release, the nodes refuse the bucket.

## Cost
Under a quorum with no replica, a move fails after 10 s, where its commit used to wait. After members are renamed or added, moves wait for all replicas until the set-up is run again.

## Test
`TestAMoveDoesNotTrustADeclaredQuorum` and `TestAReleaseDoesNotCommitIfItsReceiptNoLongerHolds`. Without the fix all four releases committed.
