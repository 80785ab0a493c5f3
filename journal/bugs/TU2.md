# TU2: once the set-up's role had lost `pg_read_all_stats`, each commit waited 10 s and blamed the replicas

## Found by
An independent tester (a model), who was asked to break the fix of [TP3](TP3.md).

## How it showed
Under a quorum, every `Session.Commit` gave `ErrUnacknowledged` after 10 s, with both replicas healthy.

## Cause
Since [TP3](TP3.md) every commit is checked against the replicas' positions, which that role could no longer see.

## Fix
The function fails at once, and names the grant. The manual says that the role must keep it. To skip the check instead would bring back TN4.
`freshet doctor` reports it too.

## Cost
None for a token that has nothing to wait for.

## Test
`TestATokenNamesTheRightThatTheSetUpsRoleHasLost`, which got the wrong cause before. `TestTheRightThatTokensNeedIsChecked` covers `doctor`.
