# CI6: the sandbox killed a member that it was starting

## Found by
CI, on a busy machine.

## How it showed
In `TestStoreFaultsLoseNoAcknowledgedWrite/overlapping`, a restarted replica stopped without a line in its log.

## Cause
An election sends each replica a `SIGHUP`. One that arrives before PostgreSQL has set its handlers ends the process.

## Fix
A member counts as launched once it has written its process id, which comes after the handlers.

## Cost
None.

## Test
`TestAMemberMayBeReconfiguredWhileItStarts`, which failed five times of five without the fix, with the same error.
