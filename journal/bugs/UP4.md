# UP4: `CommitSQL` could outlast its context

## Found by
A review (a model).

## How it showed
The network failed between its two round trips. The call did not return when its context ended.

## Cause
The second round trip is `tx.Commit`, which heeds only the context that began the transaction.

## Fix
If that round trip has not ended 1 s after the call's context, the connection is closed. The outcome is known by then, and is returned as usual.

## Cost
None on a healthy connection.

## Test
`TestCommitSQLReturnsWhenItsContextEndsInTheSecondRoundTrip` hung without the fix.
