# K8: A server borrows a member's name, or the keepers miss a change of the synchronous settings

## Found by
The manual listed it as an exception, and a review (a model) added `ALTER DATABASE`.

## How it showed
By reading. Under `quorum`, a write is then acknowledged that no second member has, and two replicas prove freshness without it.

## Cause
Keepers checked only the names in the primary's list, and `synchronous_commit` as their own session had it since it connected.

## Fix
The quorum is void while a listed name is on two of the primary's connections, or on one while that member follows nobody. Probes read the database's own `synchronous_commit`, and reconnect when it changes.

**Still open.** The keepers cannot see a change while they cannot reach the primary. To them that is a dead primary, through which a quorum promises to serve, so no check can close it: it is what `acks: quorum` declares.
A name that is borrowed from a member which does not answer is not noticed either.

## Cost
A replica's old connection can linger until `wal_sender_timeout`. The shard then acts as under `acks: primary`, unless the keeper [saw that connection end](lingering-name.md).

## Test
`TestABorrowedNameVoidsTheQuorum` and `TestAProbeSeesTheDatabasesSynchronousCommitChange`, which fail without their checks. `TestAQuorumEndsWhenItsSettingsChangeOutOfSight` is expected to fail.
