# D206: the manual said that a refused look-up may scan

## Found by
An independent tester (a model).

## How it showed
A list with a `where` and a plain index was refused, where tables.md said that its misses may scan.

## Cause
The page was wrong. The refusal is meant, and names the index to make.

## Fix
The page says so, also under what is refused.

## Cost
None.

## Test
`TestOnlyAnIndexThatThePlannerCanUseServesALookUp` already covers the refusal.
