# UH1: a field with no `json` tag still sent a JSON column past `UnmarshalJSON`

## Found by
An independent tester (a model), who was asked to break the fix of [UD1](UD1.md).

## How it showed
With a field ``Name string `db:"name"` ``, the id of UD1's struct again landed in the wrong field.

## Cause
The count of members that each set of tags names was case-sensitive, though `encoding/json` is not.

## Fix
It ignores case.

## Cost
None.

## Test
`TestAJSONColumnGoesToUnmarshalJSONThoughADBTagFitsOneMember` now has such a field, and fails without the fix.
