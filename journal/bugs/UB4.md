# UB4: a scan of keys read millions of rows a second

## Found by
An independent tester (a model).

## How it showed
A partition's primary key had its columns in another order than its table's. One read of an absent key started the scan.

## Cause
The scan's order could not use that partition's index. It came with 74f55f7, an attempt at [K5](K5.md), and was in no release.

## Fix
That commit was reverted.

## Cost
What is left of K5 and TH7 is open again.

## Test
None was added, since the code is gone. The tester's script passed on that commit's parent.
