# H504: A table's restore silently discarded writes that a move had brought

## Found by
An independent tester (a model), on real processes.

## How it showed
A session wrote on shard 0, and the bucket moved to shard 1. An older dump of the table was restored there. The session read the older row with no `LOST`.

## Cause
A table's restore was held only against the tokens of its own shard.

## Fix
It also records every bucket that the shard has taken as seized, which reports earlier writes to it on other shards.

## Cost
Those are reported even if the dump has them.

## Test
`TestATablesRestoreIsReportedForWritesThatAMoveBrought` fails without the fix.
