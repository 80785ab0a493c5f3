# strangers-lock: Any role could hang every step of a move

## Found by
A model, as a lead about the lock of `freshet.ownership`.

## How it showed
A role with no rights prepared a `DELETE` of each of Freshet's tables in an open transaction. `begin_copy`, `close` and `reopen` then waited with no limit, so closed buckets could not be opened again.
A take failed after 10 s, and blamed an unnamed mover. Writes, tokens, reads and migrations went on.

## Cause
`PREPARE` takes `ROW EXCLUSIVE` and checks no right. Moves kept each other out with `EXCLUSIVE`, which waits for that.

## Fix
They use `SHARE UPDATE EXCLUSIVE`, which conflicts with nothing that such a role can take.

A take and a drain must still wait for whoever looks like a writer. The session's role does not tell, since it may be writing through another's `SECURITY DEFINER` function.
So they refuse, and the take's error now names the process too.

## Cost
None.

## Test
`TestAStrangersLocksHoldUpOnlyATakeWhichNamesIt` failed before.
