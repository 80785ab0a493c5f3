# Y306: Notes did not merge in the browser script

## Found by
An independent tester (a model).

## How it showed
220 overlapping reads through `rollout` left a token of 12 KB, which the server refused.

## Cause
Each note had a random epoch, to tell sessions apart. The protocol lets callers merge only parts of one epoch.

## Fix
The random number is now the LSN of a note of its own.

## Cost
One more note.

## Test
`TestTheNotesOfOverlappingResponsesMergeInTheExample`.
