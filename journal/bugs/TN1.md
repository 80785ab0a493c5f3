# TN1: `Decode` left fields inside a JSON column empty

## Found by
An independent tester (a model).

## How it showed
A struct that pgx had written to a `jsonb` column came back with fields empty and no error, if they also had `db` tags. A wrapper with `Scan` came back wholly empty.
`pgtype.Numeric` was always an error.

## Cause
The `db` tag was preferred at every depth, although JSON is written by the `json` tag. A member may be missing from JSON, so nothing was reported.

## Fix
Inside a column either kind of tag can count ([TP2](TP2.md)), since a row does not say whether the column is JSON or composite. A `sql.Scanner` struct is given the JSON, as `database/sql` would.
`NULL` still gives a `json.RawMessage` the text `null`: a row has the same for both kinds of null, and c2c423e did so too.

## Cost
A `sql.Scanner` struct for a composite type now gets JSON, which it will reject, unless it has `UnmarshalJSON`.

## Test
`TestAValueInsideAColumnIsFoundUnderEitherTag` and `TestANumericFitsPgxsType`, which both failed before.
