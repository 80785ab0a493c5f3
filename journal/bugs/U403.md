# U403: A partition that was left unlisted held up another table's

## Found by
An independent tester (a model), on real processes.

## How it showed
As [W405](W405.md), when a commit listed a partition that an earlier one had left, and a long migration had that locked.

## Cause
The commit limited only its wait for the publication.

## Fix
It first locks each partition that it is to list, without waiting. If one is busy, it leaves the listing to a later commit.

## Cost
That of W405.

## Test
`TestANewPartitionWaitsForNoOtherThatWasLeftUnlisted` fails without the fix.
