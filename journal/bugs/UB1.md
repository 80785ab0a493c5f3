# UB1: a split of buckets turned a refused row into an absent one

## Found by
An independent tester (a model).

## How it showed
A misplaced row was being refused. After its buckets were split it read as absent, also for strict reads.

## Cause
What the keepers knew of such rows was kept by bucket. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
