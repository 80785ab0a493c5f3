# cancelled-wrong-shard: a commit whose wait was cancelled did not say that its shard was wrong

## Found by
A model, as a lead.

## How it showed
A commit named another shard's key, and its wait for a replica was cancelled. The error matched `ErrUnacknowledged`, but not `ErrWrongShard`.

## Cause
The verdict returned at the warning, before it looked at what `freshet.token` had said.

## Fix
The error matches both. If `freshet.token` fails before it reaches the keys, as when a quorum still lacks the log, there is only `ErrUnacknowledged`, which is true.

## Cost
None.

## Test
`TestACancelledWaitDoesNotHideThatTheShardIsWrong` fails without the fix.
