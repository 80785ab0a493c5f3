# C208: Shadow reads passed a value whose Go type would change

## Found by
An independent tester (a model).

## How it showed
A JSON 4 in a `map[string]any` counted as equal, though pgx gives a `float64` and `Decode` a `json.Number`. With 1234567 it counted as wrong, for its spelling.

## Cause
Numbers were compared by their text alone.

## Fix
A value in an interface is compared with its type, which the example names. Both rows now count as wrong, since an assertion of either's type would fail after the move.

## Cost
None.

## Test
`TestOnlyWhatARowMeansIsCompared`.
