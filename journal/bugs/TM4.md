# TM4: dropping an unfit partition did not publish its table again

## Found by
An independent tester (a model).

## How it showed
An unlogged partition took its table out of the publication. After `DROP TABLE` of that partition, the table stayed refused until the next set-up.

## Cause
The event trigger did not run for a drop.

## Fix
It does now, and publishes each cached partitioned table that is out and has become fit. The first fix covered only `DROP TABLE`. A tester then saw the same after `DROP SCHEMA`,
so the trigger also runs for the other commands that can take a partition with them: `DROP SCHEMA`, `DROP OWNED`, `DROP EXTENSION` and `DROP ACCESS METHOD`.

## Cost
Each such command runs the trigger's query.

## Test
`TestDroppingAnUnfitPartitionPublishesItsTableAgain`, which failed before, for the first three commands.
