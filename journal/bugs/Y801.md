# Y801: an interrupted read stopped all later ones

## Found by
An independent tester (a model).

## How it showed
After 4 to 900 exceptions from a signal handler, every blocking read failed until a restart.

## Cause
The polling thread gave up its lead in a `finally`, which the exception could interrupt.

## Fix
[One rule](../python-ownership.md): an exception under the lock retires the connections. The lead is given up in the turn that ends the read, and one that is unused for two upkeeps passes on.

## Cost
A reconnection for each exception that comes under the lock.

## Test
`test_an_exception_at_any_line_of_a_read_reaches_its_caller_and_harms_no_other_read`.
