# UB3: a misplaced row that had been refused read as absent after a restart

## Found by
An independent tester (a model).

## How it showed
All nodes restarted, and absent keys were read at a third of the origin limit for 12 s.

## Cause
The record in etcd had been deleted, and the keepers gave up asking under load. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
