# N409: `Decode` left a field zero above a deeply embedded `UnmarshalJSON`

## Found by
An independent tester (a model).

## How it showed
A cancelled trip decoded as not cancelled, when its struct had that method from two levels down.

## Cause
[C203](C203.md)'s fix left all of the outermost embedded struct to the method.

## Fix
Only the struct that declares the method is left to it.

## Cost
None.

## Test
`TestAMethodFromTwoLevelsDownLeavesNoFieldBetweenEmpty`.
