# numeric-rounded: Decode rounded a numeric integer into a float

## Found by
An independent tester (a model).

## How it showed
The `numeric` 9007199254740993 became the `float64` 9007199254740992 with no error, though the manual says that an integer that a float would round is one.

## Cause
The check passed over numbers that a row holds as strings, and integers beyond 64 bits.

## Fix
It applies to every number that is written as an integer. One with a fraction, even `.00`, still becomes the nearest float.

## Cost
None.

## Test
`TestNoValueIsCutOrRoundedSilently`, which failed before. `TestArraysAndMapsFollowTheSameRules` had expected that very rounding, and now has a fraction there.
