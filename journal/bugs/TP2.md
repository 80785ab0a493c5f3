# TP2: `Decode` put a value in the wrong field if two fields' tags crossed

## Found by
An independent tester (a model), who was asked to break the fix of [TN1](TN1.md).

## How it showed
Inside a JSON column, with one field's `db` name as another's `json` name, the wrong one got the value. No release had it.

## Cause
Each field had both names at once.

## Fix
An object is decoded wholly by the `json` tags, or wholly by the `db` tags if those fit more of its members.

## Cost
Each object inside a column is scanned twice more.

## Test
`TestTagsThatCrossPutNoValueInAnotherField`, which failed before.
