# C203: `Decode[[]T]` left a field with no column at zero

## Found by
An independent tester (a model).

## How it showed
A list that lacked `cancelled` decoded as trips that were not cancelled.

## Cause
Only a struct at the very top was held to a row's rules. One inside a slice, an array or a `sql.Null` was treated as a value in a JSON column, which has no schema.

## Fix
Each of those passes a row's rules on. A search for other silent zeros found one: a struct that has its `UnmarshalJSON` from an embedded field left its other fields empty. They are now filled.
`pgtype.Interval`, `pgtype.Time` and a struct around a `sql.NullString` were errors, and now decode.

## Cost
A program whose slice has such a field now gets an error that names it.

## Test
`TestARowMustHaveEveryFieldWhateverHoldsItsStruct`, `TestAnEmbeddedStructsMethodDoesNotLeaveTheOtherFieldsEmpty` and `TestWrappedNullsAndTheTypesOfPgxAreFilled`.
