# TM3: DDL with `synchronous_commit = off` left old rows cached

## Found by
An independent tester (a model).

## How it showed
An asynchronous commit swapped two enum labels, or detached, updated and attached a partition, while the keeper that streams from the replica was paused.
Plain, token and strict reads then gave the old rows, long after a durable commit had followed: 5 of 6 rounds before the fix, and 0 of 12 after it.

The same cause let a read show a column that a crash then took back. The reader had `"fare":1`, and after the crash and a second `ADD COLUMN` the store had `"fare":2`.
On a lone primary the crash drops all entries, so the old default did not stay there.

## Cause
A primary's `Sample.After` was its flush position, but an asynchronous commit shows before it is flushed. So `Facts.Since` lay below the DDL.
Floors, the fence, routes, forks and the ordering of two keepers' facts all take it for an upper bound. A replica that stood at `Since` filled the old rows, and nodes tracked them.

## Fix
`After` is now the insert position, read after the catalog. A keeper holds new facts back until the primary has flushed that far (`keeper/sighting.go`), and forces a record if that takes over 20 ms.
It opens no stream until it has facts. So no user of `Since` had to change, and `Since` is never past the log.

Raising `Since` alone was considered and not built. A crash would leave keepers and nodes waiting for a position that may never come.

Under `quorum`, facts also wait until they are secure. That rule had exempted a primary, which shows an asynchronous commit at once.
It had also bounded a replica's facts by a position that was read before its catalog.

## Cost
DDL or a move that is seen on a primary reaches nodes one probe later. If nothing flushes the log's end, it takes a forced record: 20 ms and a connection, or 0.2 s just after another forced record.
The same goes for a keeper's start on a lone primary. If that has no free slot for the forced record, the wait lasts until PostgreSQL flushes by itself.
Under `quorum`, a primary's stream does not pass DDL while `synchronous_standby_names` is unsatisfied, as was already so for a replica's.

## Test
All of these failed without the fix:

- The simulator now has asynchronous DDL, which a crash can lose: `TestACatalogChangeShowsBeforeItIsFlushed` and `TestACrashTakesBackACatalogChangeThatHasShown`.
- `TestRandomHistoriesLeaveNoWrongRow/unflushed`, with `-drill.only '^labels swapped'`, and `TestAColumnThatAReadHasShownOutlivesACrash`.
- `TestAPrimarysBoundCoversDDLThatIsNotFlushed`, and the three tests of `keeper/sighting_test.go`.
