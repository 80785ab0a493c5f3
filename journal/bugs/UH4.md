# UH4: a second loss of etcd's data, during the repair of the first, made nodes join anew

## Found by
An independent tester (a model), who was asked to break the fix of [CI15](CI15.md).

## How it showed
All keys were deleted, and again as soon as some were back. The three nodes joined with other seats, and 5 to 12 reads were refused. No answer was wrong.

## Cause
The records and the edition are written in separate transactions, each on the condition that there is no edition. That holds after a second loss too, so the edition could be written without the records.

## Fix
Before it writes the edition, a node checks that etcd has all the records. The edition's transaction then depends on the newest of them, which any loss would take.

## Cost
None.

## Test
`TestRecordsThatAreLostAgainAsTheyComeBackAreNotTakenForARemoval` failed before. The tester's script passes on real processes.
