# slot-snapshot: making a slot on a replica held up its replay

## Found by
A developer (a model), in a run of a tester's checker under faults.

## How it showed
Replicas logged a recovery conflict with a stream's session, and replay stood for 5.0 and 5.8 s. Two promotions hung for 30 s, perhaps for the same reason.

## Cause
The fix of [H1](H1.md) made slots with `SELECT pg_create_logical_replication_slot`, because that obeys `statement_timeout`. It holds a snapshot while it waits for replay,
and replay of a vacuum's record waits for that snapshot. By the source, it is worse before PostgreSQL 16.10 and 17.6: a replica's wait for a transaction cannot be interrupted there, so neither wait would end.

## Fix
Slots are made with `CREATE_REPLICATION_SLOT` again, which takes no snapshot. The node ends a slow attempt with a cancel request. If it is frozen, the member ends the attempt 2 s later:

| The command waits | Ended by |
| --- | --- |
| For anything, from PostgreSQL 17 on | `transaction_timeout`. The command runs inside `BEGIN` for that. |
| For log | `wal_sender_timeout`. The command turns it off, and a status update that is sent behind the command turns it on again. |
| For a transaction, on a primary | `lock_timeout` |
| For a transaction, on a replica of PostgreSQL 16 | Nothing: it polls, and waits for no lock. So a replica's open writers are first awaited with no slot. What remains is [frozen-slot](frozen-slot.md). |

## Cost
A start on a replica waits once more for the open writers. A frozen node's unfinished slot lasts 7 s, up from 5.
By the source, a replica older than 16.9 or 17.5 counts a writer of a crashed primary as open until the next commit, and its first slot waits for that.

## Test
`TestMakingASlotHoldsUpNoReplay`, which fails with the SQL function. `TestAMemberEndsTheMakingOfASlotForAFrozenNode` fails without the timers.
`TestAnAttemptAtASlotThatRunsOutLeavesNoneAndTheNextWorks` covers the cancel request.

`TestMakingASlotHoldsUpNoPromotion` promotes a replica while a slot is being made there. It passed when it was written, so the two hung promotions remain untraced.
