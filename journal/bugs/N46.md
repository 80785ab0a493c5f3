# N46: after a split, restarting nodes locked each other out

## Found by
An independent tester (a model).

## How it showed
One node was killed rather than stopped. All three then exited each second, for good, since routing may change only while no node runs.

## Cause
Any liveness key counted as a running node, and a node that fails to start leaves one.

## Fix
Only a registered node counts, if it answers or has its key.

## Cost
A start in the 2 s after a kill still fails once or twice.

## Test
`TestANodeThatIsStillStartingDoesNotKeepTheRoutingFromChanging`. At c2c423e the routing stayed as it was.
