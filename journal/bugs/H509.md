# H509: A side copy whose clock had been set back passed for a failover

## Found by
An independent tester (a model), on real processes. def741c has it too.

## How it showed
A replica was promoted out of reach, and the primary wrote on. The copy returned with its clock 60 s behind, while the primary restarted. It was admitted, and strict reads gave its old rows.

## Cause
A promotion that was dated in the future counted as having just happened.

## Fix
Such a date is vague, and so counts as old. That takes the new set-up.

## Cost
None for a standby that the keepers saw up to its failover. Any other needs `freshet promoted` if its files are dated over a second ahead, and it lacks log that the keepers saw.

## What is left
A clock that is set back to within 2 s after the promotion leaves no such trace: see [old-promotion](old-promotion.md).

## Test
`TestAPromotionThatLiesAheadOfTheClockHasNoDate` failed before.
