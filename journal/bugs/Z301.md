# Z301: one costly key had all of a look-up's misses refused

## Found by
An independent tester (a model). The fix for [unpaid rows](unpaid-rows.md) caused it.

## How it showed
One list with 30,000 dead index entries, read twice a second, had every miss of the other keys refused. So did one with 30,000 ties, long after its only read.

## Cause
A debt held up its whole table, and any fill of the key renewed it, a spot check's too. A batch's excess was put on its first key, so the guard could not tell whose it was.

## Fix
Rows are counted between a batch's lookups. The guard remembers costly keys, which take turns while the others go on. It drops their spot checks, and those of a table that owes, unless one follows up a mismatch.

Debts by key alone would not limit a plan that is bad for every key. So the table still waits while it owes for three keys that were not known to be costly.

## Cost
One more statement for each further key of a look-up's batch. Through a pooler, each key's query is then parsed anew. Three costly fills can come before a table waits, where one could.
A guard remembers 4,096 costly keys, and then starts again.

## Test
`TestCostlyKeysPayWithoutStarvingOthersAndSpotChecksLeaveThem` and `TestEachKeyOfABatchPaysForItsOwnRows`.
