# A8: `doctor` advised what could not help

## Found by
An independent tester (a model).

## How it showed
It advised `ALTER SYSTEM` under Patroni, and the set-up where that changes nothing. It said nothing of etcd's authority.

## Cause
Each finding had one fix, whatever its cause.

## Fix
In 8e69c2d. It recognizes Patroni, names row security on Freshet's tables, and checks etcd.

## Cost
None.

## Test
`TestTheSetUpIsAdvisedOnlyWhereItHelps` and `TestAnInspectionNamesAWrongAuthorityAndEachDifference`. A script on real processes showed the bug at c2c423e, and holds now.
