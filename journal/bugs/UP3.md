# UP3: `Decode` gave a composite to `UnmarshalJSON` when a `json` tag fitted another member

## Found by
A review (a model).

## How it showed
A field had `db:"display_name" json:"name"`, and its struct had `UnmarshalJSON`. From a composite with both members, it got `name`, with no error.

## Cause
Since [UD1](UD1.md), the `db` tags had to name more members than the `json` tags, and here they tie.

## Fix
The row's type says whether a column is a composite. One that has a member which only a `db` tag names is decoded field by field.
With no type, such a tie is an error: see [TB7](TB7.md).

## Cost
None.

## Test
`TestACompositeIsDecodedByDBTagsThoughAJSONTagFitsAnotherMember` fails without the fix.
