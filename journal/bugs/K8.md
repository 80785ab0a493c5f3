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

**Still open, and no fix is possible.** A second reader (a model) checked these two histories, which are the same until the primary is cut off from the keepers and the replicas:

1. The primary is dead. A quorum promises hits.
2. It lives, its list is cleared or a borrower connects, and it acknowledges a write. The same hit is stale.

Nothing leaves the primary in either, so every signal that a node could get, old or new, is the same. Nor can [the interlock's](../../docs/interlock.md) triggers stop that write:
a commit that has passed them all, and waits for a standby, is acknowledged when the list is cleared.
If the replicas are still connected, the second history looks like a primary that only the keepers have lost, through which a quorum also promises to serve. A setting leaves no trace in the log. Reads then miss only what both replicas have yet to receive.

The argument was checked again, also for strict reads alone. The two histories are still the same to every node and replica, and the manual promises that reads go on in the first.
Asking the primary for each strict read would close that part, and would refuse all strict reads from a primary's failure until the promotion. No code was written for it.

A list that is emptied and set again between two probes is covered only if the primary is lost before the second. Otherwise that probe could see the reload in `pg_conf_load_time()`, and [doubt the list anew](pending-list.md).
It cannot tell that from any other reload: a session takes all reloads since its last statement as one, and the checkpointer reads the files at a time of its own.

That was tried, by asking for the evidence on every regular probe. The test of this corner then passed. With `checkpoint_timeout` at 30 s, one reload that changed nothing cost the quorum for this long, in one run each:

| Commits a second | Without a quorum |
| --- | --- |
| 100 | 0.6 s |
| 1 | 30 s, until the next checkpoint |
| None | 61 s, until the second was due |

By default those are 5 and 10 minutes. Patroni reloads whenever it changes the list, and reads would be refused if the primary failed in that time. So it was not kept. Quicker evidence was considered, and not built:

| Evidence | Why not |
| --- | --- |
| The checkpointer is seen to wait where it reads settings | A paused one looks the same, so this would only narrow the corner. It takes `pg_read_all_stats`. |
| The settings' files have not changed | It takes the right to read the server's files, and Patroni rewrites them. |
| The keeper makes empty commits until a probe sees one wait | By the first row above it would take under a second. But Freshet would use up transaction ids, and [new ids are how a second primary is seen to take writes](../../internal/keeper/proof/naming.go). It is the option to try next. |

## Cost
A replica's old connection can linger until `wal_sender_timeout`. The shard then acts as under `acks: primary`, unless the keeper [saw that connection end](lingering-name.md).

## Test
`TestABorrowedNameVoidsTheQuorum`, `TestAMemberWhoseNameWasUsedInItsSilenceIsNoWitness` and `TestAProbeSeesTheDatabasesSynchronousCommitChange`, which fail without their checks. `TestAQuorumEndsWhenItsSettingsChangeOutOfSight` and `TestAListThatIsEmptiedAndSetAgainBetweenTwoProbesIsDoubted` are expected to fail.
