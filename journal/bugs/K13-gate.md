# K13-gate: a locked table still cost another table its misses

## Found by
CI, on a machine with a load over 100.

## How it showed
`TestALockOnOneTableCostsTheMissesOfAnotherNothing` had a read of the unlocked table refused: "too many reads are waiting for slow fills".
Our first guess was plain starvation. But a node that was paused for 60 to 220 ms at a time refused 10 of 2,706 such reads at its gate.

## Cause
The fix of [CI7](CI7.md) named one crowding table, from a sample at each review. It named none if that table's reads had just timed out together, or if two tables were locked.
Modest clients of the locked table could also fill the room that was kept for the others.

Reading the keeper showed a second way. Any fill that did not meet the lock counted as its end, even one whose lease had run out before it was sent. All the table's misses were then granted at once.

## Fix
A shard counts its waiting reads by table, and a table may always have half of an even share of the gate. The sample is gone.
A fill that fails after its lease's end says nothing of a lock. Other failures still do, or one key that always fails could keep its table at one fill at a time.

With the same pauses, none of 2,673 reads was refused.

The e2e test still fails if a fill takes over a second. With three copies of it under the race detector on two processors of a crowded machine, that happened about as often as before: 11 of 32 clusters, against 11 of 48.
None of those was refused by a gate, against 2 before.

## Cost
A map lookup and two more atomic additions when a read starts or stops waiting, and a lookup at a gate. Not measured.

## Test
Three new cases of `TestAGateThatOneTableFillsAdmitsTheMissesOfAnother`, and `TestAFillThatFailsForBeingLateDoesNotShowThatALockHasGone`, failed before.
`TestTablesThatAreAllOverloadedShareOneGate` checks that more tables make no more room.
