# H606: A reset of one kind of statistics made a restart count as a crash

An independent tester (a model) found it, on real processes. A reader got `LOST` after a clean restart that no node watched.

The sign of a recovery was the date of one kind. [H602](H602.md)'s fix takes the oldest of four, and the tester's script holds. After a reset of all four, the alarm stays, as part of [U302](U302.md).

## Test
`TestAResetOfOneKindOfStatisticsIsNoCrash` fails without that fix.
