# W608: A restored base backup gives `LOST` to a read from before it (open)

## Found by
An independent tester (a model), on real processes. [K4](K4.md)'s last fix caused it.

## How it shows
A base backup is restored under a running node. A read's token from before the backup, and past its last record, gets `LOST`.

## Cause
The notes show a recovery in another backup's directory. So they do if that copy first ran out of the nodes' reach, passed the token and crashed.

## What was tried
No change. The label's time of change could show that the present run is the copy's first, and was not tried.

## Test
`TestAReadFromBeforeARestoredBaseBackupIsKept` is expected to fail.
