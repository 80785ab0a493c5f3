# TQ8: the refusal for a doubted mark named a member's former name

## Found by
An independent tester (a model), who was asked to break the fix of [TF6](TF6.md).

## How it showed
After an earlier member had been removed, the command that the refusal printed failed with "has no member".

## Cause
The name was taken from the mark's key.

## Fix
It is looked up in the present settings.

## Cost
None.

## Test
`TestADoubtedMarkIsNamedAsItsMemberIsNow`, which failed before.
