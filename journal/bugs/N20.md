# N20: Under `quorum`, a commit that only the asynchronous replica had was served

## Found by
An independent tester (a model).

## How it showed
With one synchronous replica, as Patroni sets it, a session read an unacknowledged row. After a clean failover it got the older one, with no `LOST`.

## Cause
A commit on any one replica was taken to outlive a promotion. The declaration says that only of acknowledged writes.

## Fix
The ledger keeps `Secure`: how far the primary's `synchronous_standby_names` is satisfied, by its names, its count, and for `FIRST` the standbys that are connected. Streamed rows, fills, new facts and `Durable` wait for it.
Proofs still cover all that any replica holds, because the list may have changed unseen. Merely holding commits back would therefore end the hits when the primary dies with the asynchronous replica ahead.
So after 250 ms a commit goes out as keys only, and a fill past `Secure` is released if the log shows its key unchanged. The simulator found that a scout's summary must not count as such a log.

What remains: the list is read with each probe of the primary, so a commit in the 100 ms after a change of it, or while the keepers cannot reach the primary, is judged by the list before. See [list-change](list-change.md).

## Cost
A fill from a replica that does not satisfy the list alone waits for a round of probes. While the synchronous replica is stalled or lost, the keys that waiting commits changed are refused, and so are misses if no stream has reached past it.

## Test
`TestACommitThatOnlyTheAsynchronousReplicaHasIsNotServed`, `TestAPositionIsSecureOnceThePrimarysListIsSatisfied`, `TestOneSynchronousReplicaAmidOtherFaults`, and a history in `TestBeliefs`, which fails on its first seed with the flaw `secure`.
