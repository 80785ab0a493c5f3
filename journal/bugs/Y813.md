# Y813: a job's time limit was swallowed

## Found by
An independent tester (a model).

## How it showed
A handler's `TimeoutError` vanished in about half of the jobs that read or wrote.

## Cause
The dispatcher and the wrapper took every `OSError` for a socket's.

## Fix
They ask `is_interrupt`, which goes by where an exception came from and not by its class. Our first version took all of gevent's frames for the application's, and so let gevent's own errors out. Only a switch between greenlets counts now.

## Cost
None unless an exception is caught.

## Test
`test_an_exception_at_any_line_of_a_read_reaches_its_caller_and_harms_no_other_read` and `test_an_exception_at_any_line_reaches_the_caller_and_hides_no_commit`.
