# U503: A stranger's lock failed a set-up, which did not name it

## Found by
An independent tester (a model).

## How it showed
Beside a prepared `DELETE` of `freshet.released`, the set-up failed after 10 s with a bare lock time-out. A `reopen` waited behind it.

## Cause
As in [strangers-lock](strangers-lock.md). The set-up takes `EXCLUSIVE`, and its triggers on Freshet's tables would wait too, so a weaker lock would not do.

## Fix
It takes those locks in one place, and the error names each process that is in the way, its role, and the remedy.

## Cost
The set-up still fails until that transaction ends, and moves wait for it for up to 10 s.

## Test
`TestASetUpNamesTheStrangerWhoseLockFailsIt` was expected to fail, and passes.
