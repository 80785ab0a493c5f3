# H6: an overloaded node answered nothing

## Found by
An independent tester (a model).

## How it showed
Offered 1.6 times its capacity in rows of 4 KB, a node answered no read in time.

## Cause
Every read waited in a queue that was longer than its deadline.

## Fix
In 8e69c2d. The Go client sends a node only what it answers in time, and sheds the rest. See [overload](../overload.md).

## Cost
Excess reads get `ErrOverloaded`.

## Test
`TestAnOverloadedNodeIsSentOnlyWhatItAnswersInTime`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
