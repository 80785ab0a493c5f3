# TB4: with redis-py, `get_many` of one key failed

## Found by
An independent tester (a model).

## How it showed
`TTL exhausted` for 24 of 60 keys on four nodes.

## Cause
The node answered `MOVED`, and redis-py routed the command by its token again.

## Fix
`get_many` is never redirected. Its keys are forwarded.

## Cost
One more hop for such a key.

## Test
`TestMGetForwardsOnlyTheKeysHeldElsewhere`, which fails if the command may be redirected. The tester's case then had no failure.
