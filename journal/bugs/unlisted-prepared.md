# unlisted-prepared: A prepared commit on a promoted server that keepers do not await is missed

## Found by
A check of [moved-prepared](moved-prepared.md) on real servers, at 7dd62748.

## How it showed
The shard has `acks: primary` and the interlock.

1. A transaction is prepared on A, and reaches its replica B. B is unlisted, or marked out.
2. B is promoted, and A lives on.
3. The coordinator runs `COMMIT PREPARED` on B.
4. Reads with the ticket, strict reads, and plain reads 2 s later all get the row from before the write, with no `LOST`, until A stops.

That happened in 2 of 2 runs with B unlisted, and in the one run with B marked out. Reads were refused instead if A had been killed first, or under `quorum`, where A's other replicas followed B.

A second history has a listed B that is silent. After step 3, someone runs `ROLLBACK PREPARED` on A, and the same reads are stale. Behind a lone `url`, only tickets' reads are, until the next dial.

## Cause
`COMMIT PREPARED` fires no trigger, so it needs no admission. While the primary has a prepared transaction, keepers therefore await every member in service, as under `interlock: off`.
They do not await a server that is unlisted or marked out. After the rollback they await none, since A has no prepared transaction left.

## Fix
None in the code. The guarantees now assume that neither history happens. Release 0.5 has both too.

| The cached row is right | It is stale |
| --- | --- |
| A transaction is prepared on A. The unlisted B crashes, and the coordinator is slow. | The same, but B is promoted, and the coordinator commits there. |

A and every listed member answer alike in both, so no node can tell them apart. Only refusing in both would be safe. That makes the assumption a choice, and these rules were weighed and not built:

| Rule | Why not |
| --- | --- |
| Refuse reads while the primary has a prepared transaction and a standby is unlisted or marked out | A promoted standby has left the primary's list, and a cascading one was never on it. That is the [census](../interlock.md#the-problem) again. A mark would also no longer let a shard serve beside a dead replica. |
| Refuse the shard once a transaction has been prepared for 2 s | One coordinator's crash would stop all reads of a healthy shard. It does not cover the second history. |
| Refuse only that transaction's keys | It is the best candidate, but needs two-phase decoding in streams and scouts, and a stream that starts after the `PREPARE` lacks the keys. It does not cover the second history either. |
| Await a silent member until it has answered since the primary last had a prepared transaction | A keeper that restarts forgets that. It would cover only the second history, in which one transaction has two outcomes. |
| Refuse `PREPARE TRANSACTION` | See [twin-prepared](twin-prepared.md). |

## Cost
An application that prepares transactions gets less from the interlock: it must promote only listed members in service, or stop the old primary first.

## Test
None.
