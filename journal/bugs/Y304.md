# Y304: `Decode` refused some large floats for fields of their own width

## Found by
An independent tester (a model).

## How it showed
`1e23::float8` did not fit a `float64`.

## Cause
[G303](G303.md)'s fix took only Go's shortest spelling for a float's own, and PostgreSQL's is sometimes longer.

## Fix
A number with an exponent also fits if the float prints as it with as many digits.

## Cost
None.

## Test
`TestNoSpellingOrTypeLetsAValueChange`.
