# UR4: status sent the operator to a doctor that found nothing

## Found by
An independent tester (a model).

## How it showed
For a row written during or just after a release, `freshet status` said to run `freshet doctor`, which reported no fault.

## Cause
That advice is the default for a shard's problems. Doctor only samples rows, and ignores those that a move left behind.

## Fix
Status no longer adds the advice to a misplaced row's problem, whose own text has the remedy. Doctor still does not report such a row.

## Cost
None.

## Test
`TestStatusDoesNotSendTheOperatorToDoctorForAnUnconfinedTable`. Nodes [no longer look for such rows](../confined-rows.md).
