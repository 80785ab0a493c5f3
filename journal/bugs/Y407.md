# Y407: A poll brought back the note that a node had dropped

## Found by
An independent tester (a model).

## How it showed
A page wrote and read through a service that makes no notes. A long poll then ended, and the next query missed the write.

## Cause
[Y301](Y301.md)'s fix went by a note's absence, which merging undoes.

## Fix
The node turns it into a note that this salt is spoiled, and each new salt is higher.

## Cost
One more note in such sessions.

## Test
`TestAReadByAServiceThatMakesNoNotesOutlastsAnOverlappingPoll`.
