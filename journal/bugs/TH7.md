# TH7: the copy of a normal move made nodes refuse absent keys of every bucket

## Found by
An independent tester (a model).

## How it showed
A subscription copied a bucket of short-lived rows, and was half a second late now and then. About half of 600 reads of absent keys in other buckets were refused.

## Cause
One "absent" from the owner was proof of wrong routing, although the owner may have deleted the row after it was copied.

## Fix
A node remembers the keys that each shard deleted in the last 30 s. Such a row on another shard puts only its own key in doubt. The owner's "absent" counts
only once its feed has had time to bring the deletion. The tester's case now answers all 600.

A grace period for every row was considered, and would have let misrouted rows read as absent for that long.

That first fix was weaker than the code before it: of rows that were deleted on their owner and then written to a wrong shard, only the last 16 were refused,
and the others read as absent for 30 s. So once a table's 16 remembered rows overflow, a recent deletion excuses none of them, and the owner's "absent" refuses the table's absences as it did before.

A row that arrives within those 30 s now stays excused for as long as the shard has it.

Any busy copy overflows 16 rows, so that rule met plain use. Three moves by a subscription that stalled for 0.7 s at a time, under inserts and deletes on three nodes, had 867 of 5,359 reads of other buckets' absent keys refused,
and 253 of 2,128 under a heavier load. A prompt subscription and a copy in batches had none.

A node now holds every such row until the owner's feed has covered 2 s after it. It keeps all that the owner has deleted, each of which puts only its own key in doubt, and the newest 16 of the others.
It asks the owner for those others first, so late copies cannot hide a misplaced row. The rule for an overflow now begins at 16,384 rows. The same two runs then had none refused, of 6,807 and 2,772.

**What remains (open):** the table's absences are still refused, until a copied row is found on the owner, if the row arrives over 30 s or 16,384 deletions after its deletion, or the node did not see the deletion row by row,
or the copy is late and has more than 16,384 rows that have yet to be checked. A node cannot tell the first two from misplaced rows.

## Cost
With several shards, a map write for each deletion, and up to 32,768 hashes and times for each shard. The refusal for a misplaced row begins a poll or two later, and a second at most.
During a copy, a node holds up to 16,384 keys for each table and shard, and goes through them ten times a second.

## Test
`TestALateCopyOfADeletedRowHoldsUpOnlyItsOwnKey` and `TestManyRowsThatLeaveTheirOwnerForAWrongShardDoNotReadAsAbsent`.
`TestAVeryLateCopyOfADeletedRowHoldsUpOnlyItsOwnKey` failed while the excuse expired. `TestALateCopyOfManyDeletedRowsHoldsUpOnlyTheirOwnKeys` failed with room for 16 rows.
`TestAMisplacedRowIsNoticedAmongManyLateCopies` and `TestMoreRowsThanANodeHoldsLeaveTheirOwnerForAWrongShardAndDoNotReadAsAbsent` guard the other side.
`TestACopyOfARowWhoseDeletionNoNodeSawHoldsUpOnlyItsOwnKey` is expected to fail.
