# slot-snapshot: making a slot on a replica can hold up its replay (open)

## Found by
A developer (a model), in a run of a tester's checker under faults.

## How it showed
Replicas logged a recovery conflict with a stream's session, and replay stood for 5.0 and 5.8 s. Two promotions hung for 30 s, perhaps for the same reason.

## Cause
`SELECT pg_create_logical_replication_slot` holds a snapshot while it waits for replay, and replay of a vacuum's record waits for that snapshot. The statement's limit ends it: 5 s, doubled at each attempt.

## Fix
None. `CREATE_REPLICATION_SLOT` takes no snapshot, but obeys no `statement_timeout`, so a frozen node would again keep a slot behind an open write (H1).
A shorter first limit on replicas would shorten the wait. Neither was tried, for lack of time.

## Cost
None.

## Test
`TestMakingASlotHoldsUpNoReplay`, which is expected to fail.
