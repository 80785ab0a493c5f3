# Y303: one update dropped thousands of ordinary lists

## Found by
An independent tester (a model).

## How it showed
One row changed in each of 4,000 cached lists of 3 kB. Most were dropped, and took 8 s of the origin limit to refill. def741c had edited them in 20 ms.

## Cause
The allowance of [S201](S201.md)'s fix was set by a guess. It overrated the parsing of a list's index, and its burst was worth about 10 ms.

## Fix
The index counts 6 times, not 16, and the burst is six times as large. The rate is doubled.

## Cost
A burst of edits of large lists holds the loop six times as long before they are dropped.

## Test
The ordinary case of `TestABurstOfEditsDropsALargeListAndNoSmallOne`.
