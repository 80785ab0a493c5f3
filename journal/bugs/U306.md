# U306: An older dump cannot be restored over an upgraded database in one transaction (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
`pg_restore --clean` of a dump from format 4 failed in one transaction. Without one it restored in part, and the set-up and reads then failed.

## Cause
Format 5's functions depend on objects that the dump drops, and it does not know of them.

## Fix, of the second half
A restore that goes on after its errors leaves `freshet.shard` and `freshet.tables` with two sets of rows and no primary key. The set-up now keeps the dump's rows, and puts the keys back.

## Why the first half is open
To free the new functions of those dependencies would not do. The dump ends its drops with a plain `DROP SCHEMA freshet`, which fails while the schema has any object that is newer than the dump.
That would take a second schema for each format, or an event trigger that drops objects on a guess. Neither was built. The failed restore changes nothing.

The event trigger could not work, since the dump drops that first. But the restore succeeds if its transaction begins with `DROP SCHEMA freshet CASCADE`, as `TestAnEarlierFormatIsRestoredInOneTransactionThatDropsTheSchemaFirst` shows.

## Test
`TestTheSetUpFinishesTheRestoreOfAnEarlierFormat` fails without the fix. `TestADumpOfAnEarlierFormatIsRestoredOverItsUpgrade` is expected to fail.
