# Recorded tokens

[No rule over what nodes see](lost-limits.md) tells a restore from a crash. So `freshet.token` now stores its position in its run's note, and commits that before the client has the token.

## Why it is exact

Only one run writes a note's `reach`, and it writes one log. Each value is a position before the record that stores it.

- If a database has a reach at or past a token, it has that record, and so all the log before it.
- If it has the token's record, its reach is at or past the token.

Neither step needs a node. So the record overrules all that nodes infer, both ways. It fails where two logs have one run's name, as after [a rollback with memory](bugs/rolled-back-token.md).
Two callers can store their values out of order, and the later one then repairs that. A crash within those microseconds gives a needless alarm, never a silent loss.

The token says that it is recorded by lying one byte past a record's end. So its format and length are unchanged, def741c's clients merge it rightly, and its nodes only ask for one record more.

## Who gets none

| Caller | Why |
| --- | --- |
| A read | Nodes write nothing. |
| A call within `BEGIN` | The record would not be flushed. Its transaction id would stay open while the connection idles, and a new replication slot waits for that. |
| A call that is parsed and bound in one round trip | Nothing that SQL can read tells it from the former. |
| def741c's Go client | Its `CommitSQL` hands on the token even if that transaction fails. The record is made, and counts where it survives. |

For these the older rules stay, so none could be deleted. A later record of the same run vouches for them too.

## What else was weighed

| Design | Against it |
| --- | --- |
| The triggers store the position, and the token carries it | It needs no second flush, but a second part in every token. It misses a transaction that was open when the copy was taken, and all under `interlock: off`. |
| A record that is not flushed | A crash loses the last ones, so tokens just before the log's end stay in doubt. |
| A row for each backend in a table | Subscribers lack the table, and such parts do not merge. |
| `LOST` for any token past the reach, after any recovery | Readers would get it after each plain crash. |

## Cost

A second commit for each token: a transaction id, a flush, and under `quorum` a wait for a replica. [The bench](cost-of-fixes.md) shows it together with other fixes.
An asynchronous failover that keeps a write and not its record gives `LOST`.

## Tests

`TestATokenSaysThatItIsRecordedOnlyIfACrashLeavesTheRecord`, and those of [K4](bugs/K4.md), [U302](bugs/U302.md) and [returned-log](bugs/returned-log.md).
The simulator's judge allows `LOST` for a recorded token only if the primary lacks that very record, or its note has left the ring.

## Other ways to call it

The manual gives the one form of `freshet.token` that always makes a record. These are the others, and its side effects.

- With parameters or within `BEGIN`, the token may have no record, and its first read waits as a strict one does. A read-only session records nothing.
- Inside another query or a function the call is slower, and makes its transaction fail if that goes on to write.
- On an idle PostgreSQL 16 the call can take 25 times `wal_writer_delay`. It may emit an empty logical message with the prefix `freshet`.
- After your own `COMMIT;`, psycopg2 begins no new transaction until you call its commit too.
- A ticket stores the log's position in two sequences, and takes a second transaction id. Logical subscribers see nothing of it. A [move](../docs/resharding.md) waits for every open transaction that has one.
