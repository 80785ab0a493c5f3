# H604: Writes after an undone restore of a dump got `LOST`

An independent tester (a model) found it, on real processes. It is the second cause of [H603](H603.md), which has the fix and the test.
