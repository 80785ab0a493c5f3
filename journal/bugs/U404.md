# U404: A load with the triggers off counts as checked after its check has failed (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
With no event triggers, the table's triggers were disabled, another shard's row was loaded, and they were enabled again. `freshet.publish()` then failed in a transaction of its own, and the row read as absent.

## Cause
Only that call compares the part of the stamp that stands for the triggers.

## Why it is open
No fix was tried. A dump changes that part too, so nodes cannot simply compare it: see [U402](U402.md). They could ask whether the trigger's row is newer than its comment.

## Test
`TestNodesDoubtALoadWithTheTriggersOff` is expected to fail.
