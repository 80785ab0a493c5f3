# A12: an interrupted bench left a node running

## Found by
An independent tester (a model).

## How it showed
Once, after Ctrl-C while 16 nodes started.

## Cause
Not traced. A child could start before the watchdog knew of it.

## Fix
In 8e69c2d. The watchdog learns of each child before it starts.

## Cost
None.

## Test
`TestNothingOutlivesTheSandbox`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it. Four interrupts while 16 nodes started left no process.
