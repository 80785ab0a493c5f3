# TV3: a listed replica with the primary's name and no slot passes for an unlisted standby

## Found by
An independent tester (a model), who was asked to break the fix of [TQ1](TQ1.md).

## How it showed
It had kept the primary's `cluster_name`. After `freshet member out` and its stop, reads were refused.

## Cause
A connection with one member's name is never given to another member.

## Fix
A member's receiver is tied to the only connection that it can have made, whatever that is named ([TL1](TL1.md)).

## Cost
None.

## Test
One case of `TestAListedReplicaIsNotTakenForAClone` failed before.
