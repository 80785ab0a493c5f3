# UJ3: `Decode` gave wrong fields for three shapes of struct

## Found by
An independent tester (a model).

## How it showed
An embedded `_status` beside an outer `status` stayed empty. Within a JSON column, a `sql.Null` of a struct was valid and empty, and a string tagged `,string` kept its quotes.

## Cause
An outer field hid an embedded one by its folded name. The `Null` types were unwrapped at every depth, although encoding/json writes them as structs. The option was ignored.

## Fix
A hidden field takes a column of its own name that the outer field has not taken ([UM6](UM6.md)). An object with exactly a `Null` type's two members is read as that struct. The option is followed within JSON.

## Cost
A second pass over a row for each hidden field. A JSON value whose members are just `V` and `Valid` is read as the `sql.Null` itself.

## Test
`TestAnEmbeddedFieldTakesAColumnThatTheOuterOneOnlyResembles` and `TestAJSONColumnReadsBackAsEncodingJSONWroteIt` fail without the fix.
