# V403: A dump's note hid the loss of a recorded token

## Found by
An independent tester (a model), on real processes.

## How it showed
On a database that had come by a dump from a longer log, [K4](K4.md)'s history gave a recorded token the older row.

## Cause
A token from before the first note's start is taken to be older than the notes. That note was of the other log.

## Fix
A note that came by a dump vouches for nothing.

## Cost
None.

## Test
`TestADumpsNoteFromALongerLogVouchesForNoRecordedToken` fails without the fix.
