# UH2: a JSON string was read as base64 into a slice of a named `uint8`

## Found by
An independent tester (a model), who was asked to break the fix of [UD1](UD1.md).

## How it showed
The `jsonb` value `"high"` gave three numbers, with no error.

## Cause
UD1's fix let such slices take any JSON column.

## Fix
They refuse a string.

## Cost
None.

## Test
`TestAJSONColumnGoesToUnmarshalJSONThoughADBTagFitsOneMember` fails without the fix.
