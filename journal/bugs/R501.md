# R501: A dump without schema freshet was restored with no LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
After `pg_dump --exclude-schema freshet` was restored with `--clean`, a session read the row from before its write.

## Cause
The restore drops the event triggers first and makes them last, and it publishes the table itself.

## Fix
Every set-up now leaves [birthmarks](V406.md), which need no event trigger. Where one runs, it notes a dump's mark as the comment arrives.

## Cost
After such a restore, the table is refused until `SELECT freshet.publish()`. The tester's script does not run that, and so stops at the refusal.

## Test
`TestARestoreThatDropsTheEventTriggersFirstIsReported` fails without the fix.
