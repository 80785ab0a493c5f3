# TV1: a member that rejoins through a new slot passes for an unlisted standby

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model), who was asked to break the fix of [TQ1](TQ1.md).

## How it showed
An old primary was rebuilt with its own name and a new slot, and stopped before the keepers could log in. The quorum shard then refused all reads.

## Cause
The slot in the member's last answer, however old, is taken for its present one.

## Fix
A connection with a silent member's name waits for that member if its slot is the member's last, or is named for the member ([TL1](TL1.md)).

**Still open.** With any other new slot, the keepers see exactly a clone of that member which has a slot of its own ([TQ1](TQ1.md)), and may be promoted.

## Cost
None.

## Test
One case of `TestAListedReplicaIsNotTakenForAClone` failed before. Its last step is expected to fail.
