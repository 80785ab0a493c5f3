# TB7: `Decode` gave wrong or empty values with no error (open in part)

## Found by
An independent tester (a model).

## How it showed
An array was cut, a bigint rounded, and fields behind an embedded unexported pointer or inside an array stayed empty. Text in a `[]byte` was read as base64.

## Cause
Arrays and maps were left to `encoding/json`, the embedded pointer was skipped, and floats were not checked. A row does not say whether a string is text or `bytea`.

## Fix
The first three are decoded by the same rules or are errors.
For the last, a node sends a Go client a new kind of frame with a table's types, before the first row of that table and after a change. Older clients ignore it, and no row's bytes change.
The client keeps the type behind the row, in its spare capacity, where the key already was. A mismatch is an error, since converting would silently change what a running program gets.
While shards differ, or a read spans the change, the column has both types and fits neither.

Marking a `bytea` inside the row was rejected: cached rows pass between nodes of different builds, and an unmarked one would pass for text.

Still open: a row that the program has copied, or that came from another source, such as an older node. It is the same bytes, `{"status":"done"}`, for the text `done` and for the `bytea` `\x7689de`.
Refusing both would refuse every string of such a row.

## Cost
A program that reads a `bytea` into a `string`, or base64 text into a `[]byte`, gets an error. A callback's row is now copied once. The time that this takes was not measured.

## Test
`TestNoValueIsCutOrRoundedSilently` and `TestArraysAndMapsFollowTheSameRules`, which failed before. `TestDecodeTellsTextFromBytea` and `TestDecodeDoesNotGuessWhileShardsDifferOnBytea` (real processes) failed while the node sent no types.
`TestTextIsNotTakenForByteaInACopyOfARow` is expected to fail.
