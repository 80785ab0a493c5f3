# C901: a lent query dropped a lost read from the token

## Found by
An independent tester (a model).

## How it showed
A session saw trip A cancelled, from Freshet. A failover discarded that write. The session read trip B, which its query answered, and then got the older A with no `ErrWriteLost`.

## Cause
A query's witness replaces all of its shard's parts of reads. But the nodes had judged those only for B, and a part that names A bears on no other key.

## Fix
A part that the witness will replace is judged without its key.
To keep such a part in the token would leave it there until its own key is read, and the session off the replicas for as long.

## Cost
The loss is reported at the session's next query of that shard, whatever its key.

## Test
`TestALentQueryOfAnotherKeyDropsNoLostReadFromFreshet`.
