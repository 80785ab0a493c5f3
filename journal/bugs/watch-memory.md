# watch-memory: watches took a node past its memory

## Found by
Their author, and measured by an independent tester (a model).

## How it showed
64 sets asked a node for 1.9 million watches. With 4 MB of rows it reached 355 MB, though the manual allows 300 MB besides `memory`.

## Cause
Watches had 256 MiB whatever the node's size.

## Fix
They have 16 MiB of the 300 MB, half of the [collector's room](../room-for-garbage.md) in a large node, and `watch_memory`, which comes out of the rows. They may be charged two thirds of that, and the rest is for garbage.
The same node now reaches 99 MB, with 47,500 watches, and its refusals name the setting.

A fixed share of `memory` would cost rows on every node that has no watches. Shrinking the rows as watches come would need no setting, but a partition's arena has one size for life.

## Test
`TestWatchesAndTheirGarbageFitWhatTheNodeMayUse`.
