# TB7: `Decode` gave wrong or empty values with no error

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

That left a row which the program has copied, or which came from an older node. It is the same bytes, `{"status":"done"}`, for the text `done` and for the `bytea` `\x7689de`. Now:

1. With no type, a value whose outcome depends on it is an error: anything for a `[]byte`, valid base64 for a `string` or a number, and an object that reads one way as JSON and another as a composite.
2. `Row.Clone` copies the types too.
3. Bare bytes get the types of every table that this process has read and that has all their columns. A copy's own table is always among them, so it is decoded rightly or, if they differ, refused.
   Without this, programs that copy a callback's row, as the manual told them to, would have begun to fail on `done` and not on `riding`.

Making `Row` a struct was rejected: no program that uses a row as bytes would compile, and one that stored those bytes would be where it was. Refusing every string without a type was too: the documented literal rows in tests would fail though nothing is in doubt.

Bytes that come from another process are taken for a table of this one's if it has all their columns. That is wrong only if they are of another table, or of a type before a migration, in which one of those columns is a `bytea` or a composite and here is not, or the reverse. The manual sends such rows to `json.Unmarshal`.
The fake node of `freshettest` says that its columns are what the test's structs take them for.

## Cost
A program that reads a `bytea` into a `string`, or base64 text into a `[]byte`, gets an error. A callback's row is now copied once. The time that this takes was not measured.

## Test
`TestNoValueIsCutOrRoundedSilently` and `TestArraysAndMapsFollowTheSameRules`, which failed before. `TestDecodeTellsTextFromBytea` and `TestDecodeDoesNotGuessWhileShardsDifferOnBytea` (real processes) failed while the node sent no types.
`TestNothingIsGuessedInARowWithoutTypes` and `TestACopyOfARowHasTheTypesOfEveryTableThatItMayBeFrom` cover copies.
