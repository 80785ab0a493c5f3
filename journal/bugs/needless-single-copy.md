# `copies: auto` gave up the second copy though two would do

## Found by
An independent tester (a model), on real nodes. No release had it.

## How it showed
Four nodes of 64 MB and one of 1 MB fell to two copies, and two seconds later to one. Six nodes of 2 MB fell to one in one run, though their rows fitted twice in the next.
A lost node then costs a refill, and the copies do not rise again while the rows fill over 70% of the memory.

## Cause
Just after a fall, reads still miss rows that every node had evicted under the former copies. Those counted as returns that no other node could answer.
That count was also a sampled estimate less an exact count, so in a large memory its error alone could pass the limit of 2%.

## Fix
Under two copies, only a row that was evicted under that placement makes a return. The origin's share of the returns is at most the reads that really took a fill or were refused.

Forgetting the evictions after every fall was tried first. It stopped the simulator at four copies where two were expected, and an early fall above two costs little, so those are as they were.

The node of 1 MB still takes its cluster to one copy, after 15 s. It forgets a tenth of its evictions, and so asks the origin for 3% of its reads, though the other holder has those rows.

## Test
`TestRowsThatWereEvictedUnderMoreCopiesAreNoReasonToFallAgain` and `TestTheSecondCopyGoesOnlyIfTheOriginPaysForIt`.
`TestAutoComesDownToTheCopiesThatFitAndStaysThere` had expected one copy of 3,000 keys, which take no fills under two. It now expects two there, and one for 4,200 keys.
