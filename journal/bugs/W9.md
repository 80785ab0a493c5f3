# W9: `Session.Commit` stored other data than `COMMIT`

## Found by
An independent tester (a model).

## How it showed
Of two deferred triggers, the second totalled what the first inserted. `COMMIT` stored 42, and `Session.Commit` 0.

## Cause
It ran `SET CONSTRAINTS ALL IMMEDIATE` in order to read settings at the transaction's end.

## Fix
Commit 8e69c2d fixed it. A cursor `WITH HOLD` reads them during the commit itself.

## Cost
None measured.

## Test
`TestCommitDoesWhatTxCommitDoes`. The tester's case, which failed at c2c423e, stores 42.
