# P203: With its only synchronous replica down, a shard serves no miss (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `acks: primary`, every miss was refused with "no member is safe to stream from", while `status` said that reads needed no answer from the replica.

## Cause
`Guard.confirm` releases a primary's fill only once `Continuity.Received` has reached the end of its log. While the primary has a list of standbys, only a replica moves that position.

## What was tried
No change yet. To release such fills at once would serve a commit whose wait was cancelled, which the replica's promotion could take back. A fill could instead be released if its row's writer had ended before the replica's last position, which `guard/ended.go` can tell for rows but not for absences or lists.

## Test
`TestMissesGoOnWhileTheOnlySynchronousReplicaIsDown`, which is expected to fail.
