# V504: Dropping a partition under a dump's settings gave LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
A session with pg_dump's header dropped an empty partition. Every earlier token got `LOST`.

## Cause
The fix of [R506](R506.md) took any such drop for the start of a restore.

## Fix
A first fix also asked for a dump's very words, which a migration can have too. No drop counts now. Its name is noted in `freshet.restorable`,
and the restore is the `CREATE TABLE` of that name under a dump's settings. That also reports a partition that was dropped by hand, before its rows arrive.

A setting of the session would have missed that case, and a comment would make drops in different tables wait for each other.

## Cost
An unlogged row for each name that was dropped. A crash empties the table, and leaves the restore to the [birthmark](V406.md).
An archived partition's dump now gives the alarm when its table is made, even if that is never attached.

## Test
`TestAMigrationThatDropsAPartitionInADumpsWordsIsNoRestore` and `TestAPartitionsRestoreIsNotedBeforeItsRowsThoughItWasDroppedByHand` fail without the fix.
