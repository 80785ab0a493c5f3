# V805: A migration that stalled on a lone primary tore a snapshot

## Found by
An independent tester (a model).

## How it showed
A migration's backend was stopped for 0.2 s between the flush of its commit and showing it, and another cached table was written meanwhile. A snapshot then had one row from before the migration, and one from after.

## Cause
The feed passed both commits under the old catalog. A fill that was leased under that catalog read the new rows, at the feed's very position. The node trusted that position, because a streamed row had come with it.
The simulator missed it, since its model has one table, so DDL held up every other write.

## Fix
A keeper discards a fill from such a primary unless the probe that confirms it shows the catalog of its lease (`Guard.confirm`). See [the rule](../hidden-ddl.md).

## Cost
A fill that overlaps a migration of its table is read again. The probe was already awaited.

## Test
`TestHistoriesOfALonePrimary`, and the flaw `fill-catalog`. The model now has `AlterAndStall` and `WriteBesideDDL`.
The flaws `span-solo` and `span-ahead` now also remove this check, since it hides the absence of those rules of the node's.
