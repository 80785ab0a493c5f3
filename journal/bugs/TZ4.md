# TZ4: `Decode` garbled a JSON column in a `[]byte`

## Found by
An independent tester (a model), who was asked to break the fix of [TB7](TB7.md).

## How it showed
The `jsonb` value `[49,50]` gave the bytes `12`, and `"done"` was read as base64, with no error. A `bytea` gave its base64 to a `pgtype.Text`.

## Cause
A JSON column passed for any target, and only strings were checked. A type that decodes itself was not checked at all.

## Fix
A `[]byte` refuses a JSON column, and the error names `json.RawMessage`. `pgtype.Text` is checked as a `string` is.
Giving it the JSON text, as pgx does, would silently change what the release gave for a base64 string.
`any` and other types that decode themselves get the row's JSON as it is, as in the release. The manual now says so.

## Cost
A program that kept base64 as a whole JSON column must decode that itself.

## Test
`TestAJSONColumnIsNotTakenForBytes` fails without the fix. `TestDecodeTellsTextFromBytea` has both cases on a real node.
