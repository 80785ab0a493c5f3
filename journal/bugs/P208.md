# P208: an old primary that merely started again stopped all reads

## Found by
An independent tester (a model).

## How it showed
After a clean switchover, the old primary was started with no writer. Every read was refused for a second primary.

## Cause
Any restart counted as a commit at the end of the log, and a start writes records that are no commits.

## Fix
A restart counts only if the snapshot has changed, a transaction was open, or the log has shrunk. A keeper that did not see the snapshot before reads the log, as for [housekeeping](housekeeping.md).

## Cost
None.

## Test
`TestAnOldPrimaryThatMerelyStartsAgainStopsNoProof` failed before.
