# R12: no fill succeeded 45 ms from the store

## Found by
An independent tester (a model).

## How it showed
Every miss was refused.

## Cause
A permit lasted 40 ms.

## Fix
In 8e69c2d. It lasts longer for a distant member, up to 190 ms.

## Cost
A member further than that still cannot fill.

## Test
`TestFillsWorkAcrossADistance`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
