# UH4: a second loss of etcd's data, during the repair of the first, makes nodes join anew (open)

## Found by
An independent tester (a model), who was asked to break the fix of [CI15](CI15.md).

## How it showed
All keys were deleted, and again as soon as some were back. The three nodes joined with other seats, and 5 to 12 reads were refused. No answer was wrong.

## Cause
By reading: the records and the edition are written in separate transactions, each on the condition that there is no edition. That holds after a second loss too, so the edition can be written without the records.

## Fix
None was built, for lack of time. Left to try: make the edition's transaction depend on the records as well.

## Cost
None.

## Test
`TestRecordsThatAreLostAgainAsTheyComeBackAreNotTakenForARemoval` is expected to fail. Its trigger is a race.
