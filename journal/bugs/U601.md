# U601: A failover beside a shard that is down leaves reads refused (open)

## Found by
An independent tester (a model), on real processes. def741c has it too.

## How it showed
Under `acks: primary`, a failover that nodes watched took over 2 s. The promoted shard was refused for as long as another shard was down.

## Cause
`noteNewRun` takes a run that begins after such a gap for one that no node followed. Its claims then [wait for every shard](../moves.md#when-a-claim-is-not-believed), as after a restore.

## What was tried
To ignore the gap if the new log continues the old one ended the refusal in 10 seeds of 10. It failed two tests in `internal/cache`, which demand that doubt after such a gap, and was not kept.
A copy from before a move that is promoted in the gap continues the log too, and would serve buckets that have left.

To ignore it only for a replica that nodes had verified was weighed, and not built. In the gap another replica may be promoted and release a bucket, with no wait for one that never followed it.

## Test
`TestASlowFailoverEndsWhileAnotherShardIsDown` is expected to fail. It passes while the other shard is up.
