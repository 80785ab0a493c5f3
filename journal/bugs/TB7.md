# TB7: `Decode` gave wrong or empty values with no error (open in part)

## Found by
An independent tester (a model).

## How it showed
An array was cut, a bigint rounded, and fields behind an embedded unexported pointer or inside an array stayed empty. Text in a `[]byte` was read as base64.

## Cause
Arrays and maps were left to `encoding/json`, the embedded pointer was skipped, and floats were not checked. A row does not say whether a string is text or `bytea`.

## Fix
The first three are decoded by the same rules or are errors. The last is open: `"done"` is both a text and a valid `bytea`. Telling them apart needs another row format, or a tag on every `[]byte`,
and either breaks programs that work today.

## Cost
None.

## Test
`TestNoValueIsCutOrRoundedSilently` and `TestArraysAndMapsFollowTheSameRules`, which failed before. `TestTextIsNotTakenForBytea` is expected to fail.
