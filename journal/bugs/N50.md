# N50: removing one member ended another's mark

## Found by
An independent tester (a model).

## How it showed
With default names, a dead replica that was marked out counted again after an earlier one left the file, and the shard was refused.

## Cause
A mark's key held the member's name, and a default name is its place in the list.

## Fix
A mark is matched by shard and URL. Its key keeps the name, so stored marks still count. Default names still shift: they must match `synchronous_standby_names`
in files that work today, so they cannot be derived from the URL.

## Cost
None.

## Test
`TestAMarkOutlastsTheShiftOfDefaultNames`. Before the change the member was in again.
