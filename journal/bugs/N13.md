# N13: a commit that succeeded gave an error that was `pgconn.SafeToRetry`

## Found by
An independent tester (a model).

## How it showed
With deadlines that ended just after the batch had left, a service that retried only safe errors charged 5 fares twice.

## Cause
pgx calls a failed read safe to retry, since that read sent nothing. `verdict` unwrapped one layer of the error, and the next made the same claim.

## Fix
Every error of `Commit` and `CommitSQL` is wrapped in one that denies it. The same kind: a serialization failure of the token's statement, after the commit, could be found
by `errors.As` and send a retry loop round. It is now only text.

## Cost
None.

## Test
`TestCommitNeverInvitesARepeatOfWhatCommitted`, each of whose cases failed before. The tester's case then charged none twice in 14,321 commits whose context ended.
