# A9: `status` said "serving" during refusals

## Found by
An independent tester (a model).

## How it showed
A green page while 70% of reads were refused.

## Cause
The state came from proofs alone.

## Fix
In 8e69c2d. Refusals count, and each problem has a remedy.

## Cost
None.

## Test
`TestANodeThatRefusesReadsIsNotCalledServing`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
