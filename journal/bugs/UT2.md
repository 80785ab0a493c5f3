# UT2: a copy back just after a release has the table's absences refused

## Found by
An independent tester (a model), who was asked to break the fix of [UR1](UR1.md).

## How it showed
A bucket of 40 rows was moved and at once copied back, and its owner deleted 10 of them 3 s later. Absent keys of other buckets were refused until the old shard's rows were deleted: 3 of 3, and 0 of 3 with a second before the copy.

## Cause
The fix of [UR1](UR1.md) excuses rows only one by one if they came before the node saw the release, and a prompt copy is among those. So its overflow stands for about 16 s, in which a deleted row counts as misplaced, as in [TH7](TH7.md).

## Fix
A copy now says that it is one, and nodes no longer judge such rows. See [confined-rows.md](../confined-rows.md).

Until then there was none. The fix of UR1 was kept, since it prevents a wrong answer. The stream does not carry the release's commit, which would tell the two kinds of row apart.

## Cost
That of the triggers: see [confined-rows.md](../confined-rows.md).

## Test
`TestALateCopyOfDeletedRowsCausesNoRefusal`.
