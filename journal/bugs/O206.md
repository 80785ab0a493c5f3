# O206: A migration beside a take committed without its triggers

## Found by
An independent tester (a model), on real processes.

## How it showed
A retyping under a `lock_timeout` gave a warning. The shard then took other shards' rows.

## Cause
The time-out was caught. That undid the new triggers, but not the drop of the old ones.

## Fix
Errors fail the command. See [migrations](../migrations.md).

## Cost
Such a migration must be run again.

## Test
`TestAMigrationFailsIfItsTriggersCannotBePutBack`.
