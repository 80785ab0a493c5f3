# UD1: one member could send a JSON column past its type's `UnmarshalJSON`

## Found by
An independent tester (a model), who was asked to break the fix of [TX2](TX2.md).

## How it showed
A struct had `db:"id"` on one field and `json:"id"` on another. Its JSON column was decoded by the `db` tags, which gave a wrong id and empty fields, with no error. A JSON array also no longer fitted a slice of a named `uint8` type.

## Cause
TX2's fix took one member with a name that only a `db` tag has for proof of a composite column. TZ4's took any slice of 8-bit numbers for bytes.

## Fix
The `db` tags must name more of the members than the `json` tags, as for other structs. Only a slice of `byte` refuses a JSON column.
A JSON array for a `[][]byte` stays an error, since it cannot be told from an array of JSON values.

## Cost
None.

## Test
`TestAJSONColumnGoesToUnmarshalJSONThoughADBTagFitsOneMember` fails without the fix.
