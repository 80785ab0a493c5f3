# Y819: stopped event loops were kept

## Found by
An independent tester (a model).

## How it showed
A loop for each job, never closed, used up the descriptors after about 350 jobs.

## Cause
The engine held each loop's poller until its next tick.

## Fix
Only its loop holds a poller.

## Cost
None.

## Test
`test_a_loop_that_is_dropped_is_freed`.
