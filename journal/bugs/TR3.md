# TR3: a late copy kept the refusal for another row going

## Found by
An independent tester (a model).

## How it showed
A shard kept a late copy. The refusal for another, misplaced row outlasted that row's deletion.

## Cause
The finding was carried on for as long as the shard had any row that it does not own.

## Fix
It is carried on only while the shard has such a row that is no late copy.

## Cost
None.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestALateCopyOfDeletedRowsCausesNoRefusal`.
