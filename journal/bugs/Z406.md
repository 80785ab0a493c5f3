# Z406: After two members exchanged names, the status had their roles the wrong way round

## Found by
An independent tester (a model), who tried to break the fix of [W305](W305.md).

## How it showed
A healthy member that had exchanged addresses with a marked one stayed `unreachable`.

## Cause
The keeper had the new names, but its report used those that it had started with.

## Fix
The report uses the keeper's present list.

## Cost
None.

## Test
`TestTheStatusFollowsMembersThatExchangeNames` failed before.
