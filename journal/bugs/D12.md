# D12: A session could go back after reading an asynchronous commit

## Found by
A review (a model), as a contradiction between the journal and a commit.

## How it showed
A session read a commit with `synchronous_commit = off` from a lone primary, which crashed before it had flushed that. The session got the older row with no `LOST`.

## Cause
Only a shard with replicas held a primary's fill back until its log was on disk. After a crash, a read's position past the surviving log is not taken for a loss, since an open transaction's records put it there too.

## Fix
A lone primary's fill waits as well, until the flush has passed its bound or the end of the last transaction. If no commit brings that about within 20 ms, the keeper [nudges](../../docs/postgresql.md#what-freshet-does-to-a-member) the primary.
Holding was [once rejected](../soak-and-audit.md) because an idle primary may not flush for 15 s, and the nudge answers that.

A primary's fill is also dropped if the server has crashed since its lease. Log that was written afterwards would otherwise pass for the flush.

A session's read used to need a fill of its own if its token was ahead of a lone primary's proof. That rule is gone, since a proof now covers every commit that a fill has shown.

## Cost
A miss that meets unflushed log waits for the next commit or nudge. Nudges are at least 200 ms apart. One needs a free replication slot, and without that the miss is refused until the primary flushes by itself.

## Test
`TestAnAsynchronousCommitThatWasReadOutlivesACrash`, `TestALonePrimarysFillWaitsUntilItsCommitsAreFlushed` and `TestAFillIsNotReleasedByLogThatWasWrittenAfterACrash`. All failed before the fix.
