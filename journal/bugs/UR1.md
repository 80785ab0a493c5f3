# UR1: a row written during a release hid behind one update, if the node heard of the release first

## Found by
An independent tester (a model), who was asked to break the fix of [UM4](UM4.md).

## How it showed
During a release a row was inserted and a copied row was updated. The new row read as absent: 3 of 6 with no fault, and 3 of 3 with the node or its stream stopped for 0.7 s.

## Cause
The application wrote during the move, against its steps. A node looks back at a bucket's writes once, when it hears of the release. Writes that the feed brought after that
counted as ordinary copies, and the owner's having the updated row excused the inserted one.

## Fix
A release now closes its buckets and waits for open writers, so no such row can be committed. See [confined-rows.md](../confined-rows.md). What follows is the earlier fix, which is deleted.

A node notes the position by which it saw each release. A row that was written before that position is excused only if the owner has that very row.

**What that left:** the node holds 16 such rows of a table, so 16 later ones push the new row out. It asks the owner for one a second, and the row reads as absent until its turn.
An update that the owner lacks causes no refusal.

To treat these rows as UM4 treats its own was weighed, and not built. The stream does not carry the release's commit, so a node that was paused cannot tell them
from a copy back to the old shard, which keeps to the steps. That copy would have its table's absences refused for its whole length. Closing this needs the commit on the stream.

## Cost
That of the triggers: see [confined-rows.md](../confined-rows.md).

## Test
`TestAReleaseWaitsForAnOpenWriteAndTheTakeDemandsIt` and `TestNoWriteGetsInOnceAReleaseHasBegun`.
