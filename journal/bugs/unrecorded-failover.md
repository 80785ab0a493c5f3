# unrecorded-failover: A quorum that fails over while etcd is down is refused (open)

## Found by
A developer (a model), as a cost of the fix of [old-list-twin](old-list-twin.md). def741c served these reads.

## How it shows
Once a replica follows the promoted server, there is no proof until the record names that. Writes to cached tables are held for the same time.

## Cause
Until then, the new timeline may be given up, or a twin of it named by a keeper that reaches etcd.

## What was tried
def741c's exemption was put back, for `acks: quorum` only. `TestAReadOnATimelineThatWasNeverAdmittedIsNoLoss` then failed: a session that had read on the timeline got `LOST` when it was given up.
To serve only hits, as of the fork, would avoid that. But a keeper validates its stream only on the newest history, and cannot tell whose replica the third member is. That was not built.

The refusal used to advise `freshet promoted`, which needs etcd too. It now names etcd, and the test checks that.

## Test
`TestAQuorumIsServedAfterAFailoverWhileEtcdIsDown` is expected to fail.
