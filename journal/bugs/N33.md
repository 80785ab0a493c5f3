# N33: `take` missed a restore from a dump

## Found by
An independent tester (a model).

## How it showed
The new shard was restored from a dump after the copy. The take passed, and the rows read as absent.

## Cause
The take asked only whether the server had restarted.

## Fix
It compares the rows with the receipt: see [moves.md](../moves.md). `prepare_take` still had the hole, since its session outlives such a restore. It [is gone](early-scan.md).

## Cost
A scan of the cached tables in both steps.

## Test
`TestATakeNeedsProofOfTheReleaseAndOfTheCopy`, and `TestATakeSeesEveryChangeToTheCopyBeforeIt`.
