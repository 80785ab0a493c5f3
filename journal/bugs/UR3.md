# UR3: `Decode` weighed an embedded field against only one outer field

## Found by
An independent tester (a model), who was asked to break the fix of [UM6](UM6.md).

## How it showed
A struct overrode an embedded `id`, and then had a field for `_id`. The hidden field still took `id`, and the row did not decode. An untagged embedded `CreatedAt` beside an outer `_created_at` stayed empty.

## Cause
The fix of [UM6](UM6.md) compared a hidden field with the last outer one that resembled it, and knew only its exact spelling.

## Fix
It is compared with all of them, and also takes its name in snake case.

## Cost
None.

## Test
`TestAnEmbeddedFieldIsWeighedAgainstAllOuterOnes` fails without the fix.
