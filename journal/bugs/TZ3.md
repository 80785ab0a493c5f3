# TZ3: a weak commit that named another shard's key was called acknowledged

## Found by
An independent tester (a model), who was asked to break the fix of [TX1](TX1.md).

## How it showed
A commit with `synchronous_commit = off` named a key of another shard, and got `ErrWrongShard` with `ErrNoToken`, which says that it is acknowledged. A crash then lost it.

## Cause
The verdict looked at the key's refusal before the commit's durability.

## Fix
Such an error matches `ErrUnacknowledged` in place of `ErrNoToken`.

## Cost
None.

## Test
`TestCommitOnAShardWithoutReplicas` fails without the fix.
