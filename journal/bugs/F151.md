# F151: Once Freshet's functions had another owner, writes failed and `doctor` found nothing

## Found by
An independent tester (a model).

## How it showed
A job gave every function to the application's role. Writes failed with `permission denied for sequence`, `doctor` exited 0, and the set-up advised dropping the object.

## Cause
Definers run as their owner. `doctor` looked only at grants, and even a trusting set-up left a lesser role's objects with it.

## Fix
`doctor` names each role that owns something of Freshet's and whose rights differ from those of the schema's owner. A trusting set-up first gives such objects back. Its hint tells a given schema from a given object.
It does not take them back unasked, since their owner may have put code in them.

## Cost
None.

## Test
`TestAnotherOwnerOfTheSetUpsObjectsIsNamedWithAFixThatWorks` failed before.
