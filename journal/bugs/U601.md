# U601: A failover beside a shard that is down leaves reads refused (open)

## Found by
An independent tester (a model), on real processes. def741c has it too.

## How it showed
Under `acks: primary`, a failover that nodes watched took over 2 s. The promoted shard was refused for as long as another shard was down.

## Cause
By the tester's reading, `noteNewRun` takes a run that begins after such a gap for one that no node followed. Its claims then [wait for every shard](../moves.md#when-a-claim-is-not-believed), as after a restore.

## Fix
None was tried.

## Test
`TestASlowFailoverEndsWhileAnotherShardIsDown` is expected to fail. It passes while the other shard is up.
