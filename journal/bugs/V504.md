# V504: Dropping a partition under a dump's settings gave LOST (partly open)

## Found by
An independent tester (a model), on real processes.

## How it showed
A session with pg_dump's header dropped an empty partition. Every earlier token got `LOST`.

## Cause
The fix of [R506](R506.md) took any such drop for the start of a restore.

## Fix
The command must now also be spelled as a dump spells it, and end its query.
A migration that does all that is the same as a restore so far, and `pg_restore -t` leaves no later sign. The false alarm was preferred to that silent loss.

## Cost
None.

## Test
`TestANewPartitionUnderADumpsSettingsIsNoRestore` fails without the fix. `TestAMigrationThatDropsAPartitionInADumpsWordsIsNoRestore` is expected to fail.
