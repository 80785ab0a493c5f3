# W13-decode: `Decode` left fields empty

## Found by
An independent tester (a model).

## How it showed
`CurrentTripID *int64` with no tag stayed nil, so a deleted trip looked live.

## Cause
`encoding/json` does not match it to `current_trip_id`, and says nothing of a field that it leaves out.

## Fix
Commit 8e69c2d fixed it. Case and underscores do not count, and a field with no column is an error. TB7 is what was left.

## Cost
Such a field needs a tag.

## Test
`TestAnOrdinaryStructIsFilled` and `TestWhatCannotBeFilledIsAnErrorThatNamesTheColumn`. They were not run against the old code.
