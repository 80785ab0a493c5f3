# A late callback renewed the mark that a test had voided

## Found by
A run of the end-to-end tests under the race detector, with a load average of about 140 on 32 cores.

## How it showed
`TestAPowerCutAfterAChownNeedsNoNode` waited a minute for `doctor` to report a primary with no mark on its disk.

## Cause
The test's own. Patroni's callback for the leader's first start tries for 10 s, and succeeds once the test gives it a node's file. It then runs `freshet.admit()`, which writes a new mark.
If that comes after the test's `chown`, the mark is valid again, and `doctor` is right. The failed run's log had been cut, so this is inferred from a reproduction.

## Fix
The test waits for that callback to end before it voids the mark. Its checks and limits are unchanged.

## Test
With the callback held back until the `chown`, the old test failed in the same way in three of three runs, and the new one passed three of three.
