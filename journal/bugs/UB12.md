# UB12: a refused row read as absent while its drained shard was down

## Found by
An independent tester (a model).

## How it showed
A shard that owned no bucket had a misplaced row, and stopped for a moment.

## Cause
Such a shard was not asked while it was silent. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
