# G305: `Stats` left out reads that failed at once

## Found by
An independent tester (a model).

## How it showed
In a burst past `MaxReads`, most errors were in neither `Reads` nor `Failed`.

## Cause
Reads were counted only once admitted.

## Fix
Those that are rejected before that are counted too.

## Cost
None.

## Test
`TestStatsCountTheReadsThatFailAtOnce`.
