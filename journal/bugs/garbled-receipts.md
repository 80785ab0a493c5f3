# garbled-receipts: A job that altered the receipts hid a lost write

## Found by
An independent tester (a model), on real servers.

## How it showed
- A shard's receipts were deleted or overwritten. A write that its release had left behind ([L302](L302.md)) then gave no `LOST`.
- With only a bucket's first place deleted, the shard made no further place, so each new receipt replaced the last.
- A stray row in the place of a future bucket failed every set-up that split the buckets.

## Cause
A release counted as left behind only if its receipt was there to be judged. The next place was numbered by counting the others. The set-up checked no receipt.

## Fix
A claim that came by a move always has a receipt: where none is stored, `freshet.handovers` gives a blank one, which matches no other. Each move stores those before it replaces a claim.
A value that no claim so far can have had counts as a free place. The set-up deletes such values, and notes a restore if it finds one, a missing place, or a claim of format 6 with no receipt.

## What it cannot tell
As in [F145](F145.md), a change that could be true: the receipt of an earlier claim that is deleted, if the bucket moves again before a set-up or has since been seized.

## Test
`TestGarbledReceiptsHideNoLoss` and `TestASetUpMendsGarbledReceipts` failed in all nine variants. `TestNoSetUpTakesASoundShardForGarbled` has what must give no alarm.
