# G303: `Decode` rounded numbers, and passed on a `bytea`'s base64

## Found by
An independent tester (a model).

## How it showed
9007199254740993.00 lost its last digit in a `float64`, 1e-60 was 0 in a `float32`, and a `[]byte` with `UnmarshalText` got base64.

## Cause
Only an integer that was spelled with digits alone was checked, and types that decode themselves not at all.

## Fix
A number is judged by its value. Only a fraction may take the nearest `float64`, and never zero. Pgx's floats follow the same rule. A type with `UnmarshalText` gets a `bytea`'s bytes if it is a `[]byte`, and otherwise an error.

**A wrong guess:** that no column should lose digits in a `float32`. That broke programs which keep a `float8`, such as a latitude, in one. A float is inexact already, so it takes the nearest `float32` again.

## Cost
A `float32` field for a `numeric` with more digits is an error.

## Test
`TestNoSpellingOrTypeLetsAValueChange` and `TestAFloat8TakesTheNearestFloat32`.
