# TV1: a member that rejoins through a new slot passes for an unlisted standby (open)

## Found by
An independent tester (a model), who was asked to break the fix of [TQ1](TQ1.md).

## How it showed
An old primary was rebuilt with its own name and a new slot, and stopped before the keepers could log in. The quorum shard then refused all reads.

## Cause
The slot in the member's last answer, however old, is taken for its present one.

## Fix
None was built. To forget that slot would let a clone with the name of a member that is down pass for it again. The fix that caused this stays, since it ended stale reads and this is a refusal that a command ends.

## Cost
None.

## Test
One case of `TestAListedReplicaIsNotTakenForAClone` is expected to fail.
