# Removing Freshet by the manual left a replication slot on each member

## Found by
An independent tester (a model).

## How it showed
After the manual's steps, each member still had the [home slot](O202.md). PostgreSQL does not start with a slot under `wal_level = minimal` or `max_replication_slots = 0`.

## Cause
The steps ran only on the primary, and slots are not replicated. The manual said that the slot stays, and not how to drop it.

## Fix
The manual has a statement for every member. It drops the slots of that database alone, since another shard may share the server.

## Test
`TestRemovingFreshetByTheManualLeavesNoSlotOfItsOwnAndDropsNoOther` runs the manual's own SQL, and fails without that statement.
