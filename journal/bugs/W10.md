# W10: one slip in a move gave wrong rows

## Found by
An independent tester (a model).

## How it showed
A take with no release or no copy, or a token from the wrong shard, gave absent or stale rows under a green status.

## Cause
The steps checked nothing, and nodes believed the higher epoch.

## Fix
Receipts, tokens that check their keys' buckets, and no service for a bucket with two owners: see [moves.md](../moves.md).
On a logical subscriber the tokens' check would have refused for good a bucket whose record had been replicated, since the subscription leaves an `xmax` on it. That is now told from a release.

## Cost
See moves.md.

## Test
`TestATakeNeedsProofOfTheReleaseAndOfTheCopy`, `TestThereIsNoTokenForAnotherShardsKey` and `TestABucketWithTwoOwnersIsNotServed` came with that change, and were not run against the code before it.
`TestABucketWhoseRecordsWereReplicatedGetsTokens` got FR002 without its fix.
