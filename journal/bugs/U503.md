# U503: A stranger's lock fails a set-up, which does not name it (open)

## Found by
An independent tester (a model).

## How it showed
Beside a prepared `DELETE` of `freshet.released`, the set-up failed after 10 s with a bare lock time-out. A `reopen` waited behind it.

## Cause
As in [strangers-lock](strangers-lock.md). The set-up still takes `EXCLUSIVE`, and its DDL on Freshet's tables would wait too.

## Fix
None was tried.

## Test
`TestASetUpNamesTheStrangerWhoseLockFailsIt` is expected to fail.
