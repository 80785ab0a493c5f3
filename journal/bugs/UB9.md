# UB9: one dead shard stopped reads of a healthy one

## Found by
An independent tester (a model).

## How it showed
Its absent keys waited out their deadlines, and under load its cached rows failed too.

## Cause
Each absence waited for every unscanned shard. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
