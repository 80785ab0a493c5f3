# overtaken-publish: One migration published a table that another had made unfit

## Found by
`TestRandomMigrations`, in 2 seeds of 48. The case of partitions was found by reading.

## How it showed
Two migrations overlapped, and both committed. Every update of one table then failed.

## Cause
`freshet.publish` judged the tables, waited for the other migration, and acted on its old judgement. Migrations of two partitions did not even wait for each other.

## Fix
A table's place in the publication is decided under a lock on it, which blocks no writer. The first fix locked only partitioned tables.

## Cost
Migrations of an unpublished table's partitions wait for each other.

## Test
`TestAPublishThatHasWaitedDoesNotUndoAnothers` and `TestATableIsNotPublishedWhileAnotherMigrationMakesItUnfit`.
