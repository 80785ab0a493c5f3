# L805: one commit hung both keepers

## Found by
An independent tester (a model).

## How it showed
One transaction inserted a row with a document of 2 MB, and updated its counter 12,000 times. Both keepers hung for about 19 s, and other shards were refused too.

## Cause
Each update is an overlay, and the merge of a commit parsed and copied the whole row for each: 24 GB, under the keeper's lock.

## Fix
The merge takes a row apart into its columns once, lays each overlay over those without a look at the other values, and joins them once. An overlay costs its own bytes, and one comparison for each column.

To lay the overlays over each other first would not do: a later one may lack a large value that an earlier one has.
A list's edits were already appended in linear time, and [S201](S201.md) bounds a node's own work.

## Cost
A node's overlay of a cached row allocates a slice of its columns.

## Test
`TestManyOverlaysOfALargeRowCopyItOnce` counts the bytes allocated. `TestAChangeReplacesEarlierOverlays` guards the new state.
