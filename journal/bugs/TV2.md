# TV2: a named replica's lost connection becomes an unlisted standby after two minutes

## Found by
An independent tester (a model), who was asked to break the fix of [TQ1](TQ1.md).

## How it showed
With `wal_sender_timeout` over two minutes, a replica without a slot lost power and came back. Two minutes later reads were refused, with all members up.

## Cause
A member's name excuses a second connection for a fixed two minutes.

## Fix
A connection that has been tied to a member stays so for life ([TL1](TL1.md)).

## Cost
None.

## Test
One case of `TestAListedReplicaIsNotTakenForAClone` failed before.
