# UB8: a rolling restart cost origin reads

## Found by
An independent tester (a model).

## How it showed
Each warm absent key was looked for on every other shard.

## Cause
A joining node copied entries, but not the other shards' answers. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
