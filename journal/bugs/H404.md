# H404: A missing note was not held against a known run

## Found by
An independent tester (a model), on real processes.

## How it showed
A backup from before a run was restored, and grew past that run out of the nodes' sight. The run's tokens got the older row.

## Cause
A run that nodes had seen to its end was taken to need no note, even if they had seen it write. Otherwise it was cut at its start, which after a checkpoint is only an upper bound.

## Fix
[Recorded tokens](../recorded-tokens.md) do not depend on that. For the others: a run that was seen to write needs a note. Its own note also says where it began.

## Cost
A needless alarm for the readers of a run whose only commit in the feed made no note: a `COMMIT PREPARED`, or by our reading a transaction on other tables that is large enough to be streamed.

## Test
`TestARestoreToBeforeARunThatANodeKnewIsReported` has both kinds of token, and fails without the fix.
