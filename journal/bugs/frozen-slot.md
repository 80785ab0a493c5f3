# frozen-slot: on PostgreSQL 16, a replica can keep a frozen node's unfinished slot (open)

## Found by
A developer (a model), in PostgreSQL's source, while fixing [slot-snapshot](slot-snapshot.md).

## How it showed
A node freezes while a replica makes its slot, and a write transaction that the replica had not heard of when the attempt began stays open. The slot then lasts until that
transaction ends. It holds WAL, but no snapshot and no lock. A node that dies or is cut off is noticed as usual. c2c423e had this on every version and member, behind any open writer.

## Cause
That wait is a polling loop in `XactLockTableWait`. Of the timers, only `transaction_timeout` ends it, which came with 17. In 17 before 17.6 the loop takes no interrupt at all.

## Fix
None. These were weighed against the source, and not built:

| Option | Verdict |
| --- | --- |
| The SQL function, with a short limit | It holds up replay, and writers that overlap for longer would prevent any stream. |
| Leave `statement_timeout` running with a Parse message | A WAL sender refuses the extended protocol. |
| A second session that sleeps and then cancels the first | `pg_sleep` holds a snapshot too. |

## Cost
None.

## Test
The last step of `TestAMemberEndsTheMakingOfASlotForAFrozenNode`, which is expected to fail on 16.
