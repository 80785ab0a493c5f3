# TV2: a named replica's lost connection becomes an unlisted standby after two minutes (open)

## Found by
An independent tester (a model), who was asked to break the fix of [TQ1](TQ1.md).

## How it showed
With `wal_sender_timeout` over two minutes, a replica without a slot lost power and came back. Two minutes later reads were refused, with all members up.

## Cause
A member's name excuses a second connection for a fixed two minutes.

## Fix
None was built. The limit could follow the member's `wal_sender_timeout`. The fix that caused this stays, since it ended stale reads and this is a refusal that a command ends.

## Cost
None.

## Test
One case of `TestAListedReplicaIsNotTakenForAClone` is expected to fail.
