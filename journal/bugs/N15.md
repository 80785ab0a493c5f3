# N15: `freshet.token` gave a token for a write that no replica had

## Found by
An independent tester (a model).

## How it showed
A commit waited with both replicas down, the operator cleared `synchronous_standby_names`, and `COMMIT; SELECT freshet.token(...)` returned a token.

## Cause
The function read its session's copy of the setting, which is not reloaded within one query.

## Fix
Under a quorum it waits until the synchronous replicas are seen to hold the token's position, and fails after 10 s. It looks with the rights of the set-up's role.

## Cost
See [E1](E1.md). Under `acks: quorum` the set-up's role needs `pg_read_all_stats`.

## Test
`TestThereIsNoTokenForACommitThatNoReplicaHas/names_cleared`. Without the fix it got a token.
