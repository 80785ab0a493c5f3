# UO1: a half-received commit that was replayed from an archive sent sessions backwards

## Found by
An independent tester (a model), who was asked to break the fix of [archived-commit](archived-commit.md).

## How it showed
The replicas had the first 128 kB of a commit's record when the primary died. One replayed it from the archive, and was stopped once its rows showed. They went out at once, and 3 to 5 sessions of 20 later got the old row.

## Cause
A fill waited for its bound only if the receive LSN was not past the replay LSN, and the wait ended once the replica held the record's first byte. But the receive LSN can lie inside the very record that the archive completes.

## Fix
Every fill from a replica with a `restore_command` and no receiver waits. Only the replay LSN ends the wait, besides the signs that there was no such commit.

## Cost
Such a replica's misses also wait for a probe while it has received more than it has replayed, and are refused while it stays in one record.
There is a gain too. With a half-received record that no archive had, 8 of 8 strict misses were refused before, and none now, since the bound goes back to the replay LSN.

## Test
`TestAReplicaWithoutAReceiverMayReplayAnArchiveWhateverItHasReceived`, `TestAHalfReceivedRecordDoesNotRaiseTheBoundOfAReplicaThatRests` and a new case of
`TestAFillIsHeldBackWhileItMayShowACommitThatOnlyTheArchiveHas` failed before.
