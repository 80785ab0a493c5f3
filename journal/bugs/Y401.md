# Y401: Queries alone filled a browser with cookies

## Found by
An independent tester (a model).

## How it showed
With 16 shards, ten overlapping reads at ten processes left 9 KB.

## Cause
Each process saved [the positions of queries](query-only-loss.md) again, as it must a writer's.

## Fix
They count as positions of reads, whose cookies stay where they are: see [TI2](TI2.md).

## Cost
None.

## Test
`TestSeveralProcessesDoNotEachRepeatWhatABrowserHolds`, whose positions are those of reads from Freshet.
