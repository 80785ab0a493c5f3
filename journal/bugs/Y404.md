# Y404: A query hid that a seizure lost a write

## Found by
An independent tester (a model).

## How it showed
A writer got the new owner's older row with no error.

## Cause
The former owner's primary vouched for the part.

## Fix
As for [Y403](Y403.md). The position of a query also goes to the nodes if its shard has since changed its epoch or fallen silent, and the key's shard has a higher one. No test covers that part.

## Cost
As for Y403.

## Test
`TestAQueryDoesNotHideALossThatOnlyTheNodesKnowOf`.
