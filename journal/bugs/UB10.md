# UB10: fills failed for a role that was granted only the cached columns

## Found by
An independent tester (a model).

## How it showed
Every fill failed, and `doctor` found nothing.

## Cause
Fills had begun to read `xmin`. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
