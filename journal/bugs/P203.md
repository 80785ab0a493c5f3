# P203: With its only synchronous replica down, a shard serves no miss (open without scouts)

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `acks: primary`, every miss was refused with "no member is safe to stream from", while `status` said that reads needed no answer from the replica.

## Cause
`Guard.confirm` releases a primary's fill only once `Continuity.Received` has reached the end of its log. While the primary has a list of standbys, only a replica moves that position.
No member could be picked for the fill either, since none had shown as much log as the proofs name.

## Fix
A scout on the primary already kept the hits going. It now speaks for fills too: if it finds no change to the key past what a member shows, that member's row is the row at the end of the log.
The primary's row is released if the key has not changed past what a replica has. A stream that ends leaves its last transactions' ids, so that the primary can still be seen to show them.

To release all fills at once was rejected: it would serve a commit whose wait was cancelled, which the replica's promotion could take back.

## What is left
Without scouts, reads are refused. The primary's stream could name the keys, but a new one cannot start while a commit waits, and the one keeper of a lone node has the replica's.
To take what the primary shows for all that is acknowledged is not enough either: the replica may have shown a session a commit that still waits.

A pair's misses were also refused for the first 10 s, with scouts and no waiting commit. `ShownOfKey` gave up when the primary was known to show all that the scout had read, which is the best case. That is fixed.
We first blamed a new stream that could not be validated, and a fix for that changed nothing.

The refusal said "the stream is behind" or "no member is safe to stream from". It now names the cause and both remedies: `TestARefusalSaysThatNoReplicaReceivesTheLog`.

## Cost
Such a row's token names log that only the primary has. Under `acks: primary`, a failover that discards that log gives the reader `LOST`.

## Test
`TestMissesGoOnWhileTheOnlySynchronousReplicaIsDown` and, in the simulator, `TestMissesGoOnWhileNoReplicaReceivesTheLog` failed before, as did `TestMissesGoOnAtOnceWhenTheOnlyReplicaIsLostWithNoCommitWaiting`. `TestWithoutScoutsReadsGoOnWhileTheOnlySynchronousReplicaIsDown` is expected to fail.
