# D12: A session can go back after reading an asynchronous commit (open)

## Found by
A review (a model), as a contradiction between the journal and a commit.

## How it showed
A session reads a commit with `synchronous_commit = off` from a lone primary, which crashes before it has flushed that. The session gets the older row with no `LOST`.

## Cause
A fill is bounded by the insert position, which keeps sessions in order while the primary runs. After a crash, a read's position past the surviving log is not taken for a loss.

## Fix
None. Any unflushed record puts the insert position there, such as one of an open transaction, so `LOST` would follow plain restarts. PostgreSQL does not say whether a commit is among them.
Holding each fill until its position is flushed would close it. An idle primary may not flush for 15 s, so fills would have to make it log. That was not tried.

## Cost
None.

## Test
Expected to fail: `TestACrashThatLosesAnAsynchronousCommitIsReportedToItsReader`.
