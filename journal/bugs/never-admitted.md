# never-admitted: a promoted member is not admitted after a restore of etcd (open)

## Found by
The simulator, in seed 111 of `TestRandomPromotions`.

## How it showed
Two members were promoted within 0.3 s, and etcd was twice restored. The record then named a member that had become the other's replica, on the same timeline.
The primary was not admitted in five minutes, so the shard took no writes and gave no proofs.

## Cause
Not traced.

## Test
That seed is expected to fail.
