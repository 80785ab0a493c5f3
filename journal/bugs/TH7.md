# TH7: the copy of a normal move made nodes refuse absent keys of every bucket

## Found by
An independent tester (a model).

## How it showed
A subscription copied a bucket of short-lived rows, and was half a second late now and then. About half of 600 reads of absent keys in other buckets were refused.

## Cause
One "absent" from the owner was proof of wrong routing, although the owner may have deleted the row after it was copied.

## Fix
A copy now says that it is one, and nodes no longer judge such rows. See [confined-rows.md](../confined-rows.md). What follows is the earlier fix, which is deleted.

A node remembers the keys that each shard deleted in the last 30 s. Such a row on another shard puts only its own key in doubt. The owner's "absent" counts
only once its feed has had time to bring the deletion. The tester's case now answers all 600.

A grace period for every row was considered, and would have let misrouted rows read as absent for that long.

That first fix was weaker than the code before it: of rows that were deleted on their owner and then written to a wrong shard, only the last 16 were refused,
and the others read as absent for 30 s. So once a table's 16 remembered rows overflow, a recent deletion excuses none of them, and the owner's "absent" refuses the table's absences as it did before.

A row that arrives within those 30 s now stays excused for as long as the shard has it.

Any busy copy overflows 16 rows, so that rule meets plain use. Three moves by a subscription that stalled for 0.7 s at a time, under inserts and deletes on three nodes, had 867 of 5,359 reads of other buckets' absent keys refused,
and 253 of 2,128 under a heavier load. A prompt subscription and a copy in batches had none.

**A failed attempt.** A node held up to 16,384 rows for a table, each until the owner's feed had covered 2 s after it. It then kept all that the owner had deleted, and the newest 16 of the others.
The same two runs had none refused, of 6,807 and 2,772. But a tester found two wrong answers ([UM1](UM1.md), [UM2](UM2.md)), refusals that outlasted their rows by minutes ([UM3](UM3.md)), and a busy idle node ([UM5](UM5.md)).
Those are worse than a refusal, so the change was undone. The stalling copy then had 804 of 5,609 reads refused.
On a crowded machine, a subscription with no stalls but with very short-lived rows had 2,807 of 4,663 refused, and 3,024 of 5,191 with the code from before the attempt.

**What that left:** the table's absences are still refused, until a copied row is found on the owner, if the row arrives over 30 s or 16,384 deletions after its deletion, or the node did not see the deletion row by row,
or the copy is late and has more than 16 rows that have yet to be checked. A node cannot tell the first two from misplaced rows. The last needs every such key to be remembered, by later nodes too.

## Cost
That of the triggers: see [confined-rows.md](../confined-rows.md).

## Test
`TestALateCopyOfDeletedRowsCausesNoRefusal`.
