# TX2: `Decode` passed over the `db` tags of a struct that has `UnmarshalJSON`

## Found by
An independent tester (a model).

## How it showed
A model had `db:"deleted_at" json:"deletedAt"`, and the usual `UnmarshalJSON` for its HTTP API. `Decode` left the field empty with no error, so a deleted row looked live.

## Cause
A type that decodes itself got the whole row, and looked for its `json` names there.

## Fix
If a `db` tag has a name that `encoding/json` would not match, a row is decoded field by field. So is a composite column that has a member of such a name.
A struct whose tags agree keeps its method, as it had in the release.

The tester also saw that `Scan` is not called on a type that is no struct. That is as in the release and in `encoding/json`, and the manual now says so.

## Cost
None for other types. Such a struct's method is no longer run for a row.

## Test
`TestUnmarshalJSONIsNotGivenColumnsThatOnlyDBTagsName` fails without the fix. The tester's program now prints the same row as pgx.
