# UB7: a large move sent every shard's absent keys to its target

## Found by
An independent tester (a model).

## How it showed
Over 512 buckets were copied. All absent keys were then refused while the target was down.

## Cause
A longer list of buckets stood for all of them. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
