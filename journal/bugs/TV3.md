# TV3: a listed replica with the primary's name and no slot passes for an unlisted standby (open)

## Found by
An independent tester (a model), who was asked to break the fix of [TQ1](TQ1.md).

## How it showed
It had kept the primary's `cluster_name`. After `freshet member out` and its stop, reads were refused.

## Cause
A connection with one member's name is never given to another member.

## Fix
None was built. A member that follows and has no other connection could take one with the primary's name. The fix that caused this stays, since it ended stale reads and this is a refusal that a command ends.

## Cost
None.

## Test
One case of `TestAListedReplicaIsNotTakenForAClone` is expected to fail.
