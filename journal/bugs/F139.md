# F139: An implicit cast to text stopped the set-up

## Found by
An independent tester (a model), on real processes.

## How it showed
`operator is not unique: text || integer`, with a table published and unguarded.

## Cause
`bucket_sql` joined a number to text.

## Fix
It casts the number.

## Cost
None is known.

## Test
`TestImplicitCastsToTextStopNothing`, which has thirteen such casts, and also migrates, takes a token and releases.
