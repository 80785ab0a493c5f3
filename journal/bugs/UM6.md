# UM6: `Decode` gave an overridden field a column that it did not name

## Found by
An independent tester (a model), who was asked to break the fix of [UJ3](UJ3.md).

## How it showed
A struct overrode an embedded `id` with its own, and the table also had `_id`. The hidden field took that column, with an error or a wrong value.

## Cause
The fix of [UJ3](UJ3.md) gave a hidden field any other column that resembled the outer one's.

## Fix
A hidden field takes only a column that is spelled as it is, but for case, and that the outer one has not taken.

## Cost
None.

## Test
`TestAnOverriddenFieldTakesNoColumn` fails without the fix.
