# U404: A load with the triggers off counts as checked after its check has failed

## Found by
An independent tester (a model), on real processes.

## How it showed
With no event triggers, the table's triggers were disabled, another shard's row was loaded, and they were enabled again. `freshet.publish()` then failed in a transaction of its own, and the row read as absent.

## Cause
Only that call compares the part of the stamp that stands for the triggers.

## Fix
This was the fourth bug of one rule: a table counted as checked unless something showed a gap ([Q208](Q208.md), [W408](W408.md), [U402](U402.md), [X405](X405.md)). The rule is now the other way round.
Nodes believe a table's absences only while it and each partition have a stamp that fits all four triggers as they are. `freshet.publish()` and the set-up renew a void stamp, read the rows, and replace a trigger so that nodes look again.

Reading the code showed one more way to a stamp with no check. The event trigger undoes `DISABLE TRIGGER` and stamped the table anew, even if the triggers had been off before that command.
It now notes before the command which stamps hold, and reads the rows of the other tables. That note goes by the command's text, and a miss costs only a scan.

To compare the ages of the trigger and its comment was not tried: a dump puts them in the right order whatever happened before.

## Cost
After a dump or `pg_upgrade`, a store of several shards refuses absent keys until the set-up or `freshet.publish()`. Rows that a move has left must be deleted first.
A full load of the catalog works out each partition's stamp. With 3,000 partitions on a busy machine, the best of five took 386 ms against 319 ms.
The first version made such a table's first set-up take 38 s in place of 4, since it planned its queries before the triggers existed.

## Test
`TestNodesDoubtALoadWithTheTriggersOff`, `TestADumpsRowsAreDoubtedUntilTheyAreRead` and `TestEventTriggersVouchForNoGapThatTheyMissed` fail without the fix.
`TestAFullDumpIsRestoredWithItsInterlock` required a restored table with another shard's row to count as checked. It now requires the doubt, and its end.
