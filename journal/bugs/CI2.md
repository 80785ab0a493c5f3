# CI2: a large row that arrived slowly failed its fill

## Found by
CI, on a busy machine.

## How it showed
`TestARowOverTheLimitIsReportedAndSparesTheNextFill` got an i/o timeout for a row of 4 MiB.

## Cause
The second of silence after which a member counts as frozen ran from the query, however much had arrived since. That the reader was slow in that run is inferred.

## Fix
Each read of a kilobyte or more renews it.

## Cost
None measured.

## Test
`TestARowThatKeepsArrivingIsNotTakenForSilence`, which timed out without the fix.
