# K8: A server borrows a member's name, or the keepers miss a change of the synchronous settings

## Found by
The manual listed it as an exception, and a review (a model) added `ALTER DATABASE`.

## How it showed
By reading. Under `quorum`, a write is then acknowledged that no second member has, and two replicas prove freshness without it.

## Cause
Keepers checked only the names in the primary's list, and `synchronous_commit` as their own session had it since it connected.

## Fix
The quorum is void while a listed name is on two of the primary's connections, or on one while that member follows nobody. Probes read the database's own `synchronous_commit`, and reconnect when it changes.

A name could also be borrowed from a member that did not answer. When that came back and the primary was gone, it witnessed without the borrower's writes. Now a member whose name is on a new connection
counts again only once it has shown a receiver of its own, and has caught up.

**Still open, and no fix is possible.** Take two histories that are the same until the primary is cut off from the keepers and the replicas. In the first it is dead. In the second it lives, its list is cleared or a borrower
connects, and it acknowledges a write. Nothing leaves the primary in either, so every signal that a node could get, old or new, is the same. A quorum promises hits in the first, and the same hit is stale in the second.
A lease would need the primary to stop its own commits, which PostgreSQL cannot be made to do by a role that only reads. Whoever changes the list could also remove a trigger that did so.
If the replicas are still connected, the second history looks like a primary that only the keepers have lost, through which a quorum also promises to serve. A setting leaves no trace in the log. Reads then miss only what both replicas have yet to receive.

The argument was checked again, also for strict reads alone. The two histories are still the same to every node and replica, and the manual promises that reads go on in the first.
Asking the primary for each strict read would close that part, and would refuse all strict reads from a primary's failure until the promotion. No code was written for it.

## Cost
A replica's old connection can linger until `wal_sender_timeout`. The shard then acts as under `acks: primary`, unless the keeper [saw that connection end](lingering-name.md).

## Test
`TestABorrowedNameVoidsTheQuorum`, `TestAMemberWhoseNameWasUsedInItsSilenceIsNoWitness` and `TestAProbeSeesTheDatabasesSynchronousCommitChange`, which fail without their checks. `TestAQuorumEndsWhenItsSettingsChangeOutOfSight` is expected to fail.
