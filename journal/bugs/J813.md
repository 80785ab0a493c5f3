# J813: One search term blocked the process for seconds

## Found by
An independent tester (a model).

## How it showed
A statement with 48,000 no-break spaces took 3 s of processor time in the wrapper.

## Cause
The pattern for a called name let both its letters and its spaces match them, so it backtracked.

## Fix
The name is found by walking back from each bracket. As in PostgreSQL, only ASCII spaces are spaces.

## Cost
None.

## Test
"no text makes the search for writes go back over it", in clients/node/test/vectors.test.ts.
