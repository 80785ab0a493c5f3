# H706: After a seizure was undone, every write to its bucket got `LOST`

## Found by
An independent tester (a model), on real processes.

## How it showed
A failover discarded a seizure, and the bucket's old shard was served again. Each new write there got `LOST`, also after the node had restarted. def741c has it too.

## Cause
The record of a seizure only rises. All tokens of a shard that still owned the bucket from before it counted as left behind, on the assumption that such a shard is not served.

## Fix
While the bucket is served from that very shard, only tokens from before its present claim do. For the rest, its own log tells what it has lost.
At first none did, which hid a loss: see [V703](V703.md).

## Cost
If that bucket moves later, tokens from before that move can still get `LOST` once, as after the seizure.

## Test
`TestWritesAreKeptOnceASeizureOfTheirBucketIsUndone` got `LOST` without the fix.
