# Y817: under eventlet, a write committed and then raised

## Found by
An independent tester (a model).

## How it showed
An `INSERT` in a session raised `AttributeError` after its commit.

## Cause
The wrapper used `PollSelector`, which eventlet removes, and let any unforeseen exception out.

## Fix
It uses the selector that there is. After a commit, no exception but the application's own leaves the wrapper.

## Cost
None.

## Test
`test_a_write_gets_its_token_among_greenlets` and `test_an_unforeseen_failure_of_the_wrapper_fails_no_commit`.
