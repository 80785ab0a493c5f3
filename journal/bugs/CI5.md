# CI5: a node took its own work on a large row for the member's silence

## Found by
CI, on a busy machine.

## How it showed
`TestARowOverTheLimitIsReportedAndSparesTheNextFill` got an i/o timeout again, after the fix for [CI2](CI2.md).

## Cause
The member's second was renewed after a read, and the row was encoded before the next. That read then failed, though the rest of the reply had long arrived.
Under the race detector, encoding 4 MiB took 64 to 140 ms, and the following read waited under 0.1 ms. That it took over a second in the failed run is inferred.

## Fix
The second starts when a read does. The whole reply still has 5 s. This replaces two rules, for large reads and for batches.

## Cost
One look at the clock for each read. Not measured.

## Test
`TestTimeSpentOnARowIsNotTakenForSilence`, which timed out without the fix.
