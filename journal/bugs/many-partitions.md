# many-partitions: thousands of partitions stopped all fills, and burned the database's CPU

## Found by
A stress test (a model).

## How it showed
With 10,000 partitions and 50 misses a second, nearly all were refused, while PostgreSQL used 2.7 of 3 cores.

## Cause
The server once plans a prepared lookup for any key, which took longer than a fill may. The connection was dropped, the next began again, and nothing backed off.

## Fix
[Partitions](../partitions.md) has the options and the figures.

## Test
`TestAFillLocksOnlyItsOwnPartition`, `TestAWideTableIsPrunedByEveryKindOfKey`, `TestAbsencesInAWideTableReadItsPartitionsOnlyAfterAChange`,
`TestATableWhoseFillsKeepFailingIsTriedRarelyAndAlone` and `TestAMemberThatTakesNoConnectionIsDialedRarely` each fail without their part of it.
