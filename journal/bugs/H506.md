# H506: A recorded write that was back got `LOST`

## Found by
An independent tester (a model), on real processes.

## How it showed
Too old a snapshot was restored, and passed the token. The right backup was then recovered on a new timeline.

## Cause
[U407](U407.md)'s rule: another run had been seen to write at that position, so the record might have come by a dump.

## Fix
That rule is gone. Since [U401](U401.md) the database itself says whether a record came by a dump.

## Cost
None.

## Test
`TestARecordHoldsThoughAnAbandonedRestorePassedIt` fails without the fix.
