# N37: an epoch that was used twice hid a move from a token

## Found by
An independent tester (a model).

## How it showed
A restore undid a take, and the shard took another bucket at the same epoch. A node that had heard only of the first answered a write's token from the old shard.

## Cause
A token's part of another shard was skipped if its epoch was known, although its run was not.

## Fix
Epochs are compared only for a part on a log that the node knows. Any other that concerns the key needs a new proof.

## Cost
Such a token's reads of other shards wait for a proof, until the node knows the run.

## Test
`TestAnEpochOfAnUnknownRunMayHideAMove`, which demanded nothing without the fix.
