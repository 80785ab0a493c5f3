# frozen-slot: on PostgreSQL 16, a replica can keep a frozen node's unfinished slot

## Found by
A developer (a model), in PostgreSQL's source, while fixing [slot-snapshot](slot-snapshot.md).

## How it showed
A node freezes while a replica makes its slot, and a write transaction that the replica had not heard of when the attempt began stays open. The slot then lasts until that
transaction ends. It holds WAL, but no snapshot and no lock. A node that dies or is cut off is noticed as usual. c2c423e had this on every version and member, behind any open writer.

## Cause
That wait is a polling loop in `XactLockTableWait`. Of the timers, only `transaction_timeout` ends it, which came with 17. In 17 before 17.6 the loop takes no interrupt at all.

## Fix
On such a replica, each attempt first starts a watchdog: a second session that runs on the server until the attempt is overdue, and then cancels it if the slot is unfinished.
It needs no other node. It sleeps in transactions of 10 ms, so no snapshot lasts longer than that. The attempt's end stops it.
If the member refuses that session, or the role may not use PL/pgSQL, the attempt goes ahead without it, as it did before.

These had been weighed against the source:

| Option | Verdict |
| --- | --- |
| The SQL function, with a short limit | It holds up replay, and writers that overlap for longer would prevent any stream. |
| Leave `statement_timeout` running with a Parse message | A WAL sender refuses the extended protocol. |
| A second session that sleeps and then cancels the first | `pg_sleep` holds a snapshot too. That is true of one long sleep only, and this is the fix. |

## Cost
One more connection to a replica of PostgreSQL 16 while it makes a slot. Replay of a vacuum may wait 10 ms for it.

## Test
The last step of `TestAMemberEndsTheMakingOfASlotForAFrozenNode`, on 16, and `TestAReplicaKeepsNoWatchdogOnceItsSlotIsMade`, which fails on 16 if an attempt starts no watchdog.
The earlier steps have none, and the second fails on 16 if `wal_sender_timeout` is not armed.
