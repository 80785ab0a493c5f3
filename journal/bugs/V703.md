# V703: An undone seizure hid a real one once the bucket was back

## Found by
An independent tester (a model), on real processes. The fix of [H706](H706.md) had made it.

## How it showed
A seizure at a high epoch was undone by a restore. Another, at a lower epoch, left a write behind, and the bucket was then moved back. The writer got the older row with no `LOST`.

## Cause
The record keeps only the highest seizure. That fix spared all tokens of a shard that is served under a lower claim, as if it had never given the bucket up.

## Fix
It spares only those from the present claim on, as the tester proposed.

## Cost
After an undone seizure, a token from before the owner's present claim gets `LOST` on that bucket, even if only ordinary moves came between.

## Test
`TestAnUndoneSeizureSparesOnlyTheOwnersPresentClaim` fails without the fix.
