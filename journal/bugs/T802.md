# T802: Probes missed `freshet.note_restore()` for 5 s

## Found by
An independent tester (a model), on real processes.

## How it showed
The operator noted a restore, and at once restored a table's data. A writer got the older row, and its ticket left the token before any `LOST`.

## Cause
The call changed the fingerprint, but nothing that the sign watches. Its test waited for the alarm without a limit.

## Fix
The sign reads the row of `freshet.last_restore` in `pg_proc`, which also serves a shard with release 0.6's set-up. A note that has yet to commit counts as DDL under way, so a restore's rows are not released before a note in the same transaction shows.
The new set-up's [discarding of plans](T801.md) changes the sign of release 0.6's nodes too.

## Cost
One index look-up in each probe that reads the sign, and one in each that looks for DDL. It was not timed.

## Test
`TestTheVeryNextProbeSeesEachChange` and `TestAProbeThatLooksFindsDDLThatHasYetToShow` have new cases, which failed.
