# CI15: a node took etcd's loss of its data for its own removal

## Found by
`TestTheLossOfEtcdsDataChangesNoView`, which failed once on a crowded machine. A copy that printed each view then showed a change in 1 of 504 runs.

## How it showed
After etcd's records were deleted and put back, an active node was `joining`, with the seat of another node.

## Cause
A round of upkeep checks once whether etcd has lost records. If they went just after that, the node found no record of its own and registered anew, with the lowest seat of an empty list.
The write was refused, but the node kept the new record as its wish, and published it once the others were back.

## Fix
`publishRecord` and `register` look for the loss in the same reading of the records that they act on.

## Cost
None.

## Test
`TestRecordsThatAreLostDuringUpkeepAreNotTakenForARemoval` failed before.
