# TO10: `status` called the only primary a second one

## Found by
An independent tester (a model).

## How it showed
After `pg_upgrade`, with the old replicas still running, `status` called the upgraded primary "a second primary", and advised to make it a replica.

## Cause
A keeper that had not seen the old primary goes by the majority, which has the old database system. Any other primary got the one message. The refusal itself is right.

## Fix
A primary of another database system is described as such, with the remedy of marking the old replicas out. `doctor` names that too.

## Cost
None.

## Test
`TestTheOnlyPrimaryIsNotCalledASecondOneAfterAnUpgrade` failed before.
