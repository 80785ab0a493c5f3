# TO13: a reload accepted two shards in each other's place

## Found by
An independent tester (a model).

## How it showed
The reload succeeded, and the reads of both shards were then refused.

## Cause
The check of a change asked only whether each shard keeps a primary.

## Fix
A change is refused if a primary that is new to a shard was set up as another. One that does not answer within a second holds up no change, and the keepers still refuse its reads.

## Cost
A change that adds a server waits up to a second for it.

## Test
`TestAChangeMayNotListAShardUnderAnotherNumber` failed before.
