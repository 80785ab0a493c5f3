# twin-scout: What a scout had read on one twin hid the other's writes after a third promotion

## Found by
The simulator: seed 911000031 of `TestRandomPromotions` with `-tickets only`, at 7dd62748. It was the only stale read in 207,720 histories. Release 0.5 has the same code.

## How it showed
1. A and B are promoted at one position, and both take timeline 2. The keepers meet A first. No stream reaches A's new log, so a scout reads it.
2. C follows B, which takes writes, and is then promoted to timeline 3.
3. A scout reads C's log. A strict read returns a row from before one of B's writes.

## Cause
A node kept what a scout had told it across a promotion, if all of that lay before the fork. C's history has timeline 2 that far, but it is B's.
The node then skipped the new scout's commits up to the position that the first had reached. We took this from the seed's log and the code, and the test below confirms the mechanism.

## Fix
A node forgets what scouts have told it at every change of history. That also removes a condition.

## Cost
After a failover beside a late stream, the node asks for the scout's keys again from its applied position.

## Test
`TestANewHistoryVoidsWhatAScoutSawBeforeItsFork` fails without the fix, and the seed passes with it. The history has not been staged on real servers.
