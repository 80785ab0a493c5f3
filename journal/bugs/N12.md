# N12: after a crash, `Commit` said that a write was on the primary when it was not

## Found by
An independent tester (a model).

## How it showed
`ErrUnacknowledged` for 16 to 35 missing rows in ten crashes.

## Cause
Any warning during the commit was taken for a cancelled wait for a replica. A backend's last words are a warning too.

## Fix
Commit 8e69c2d fixed it. Only a warning from PostgreSQL's `syncrep.c` counts.

## Cost
None.

## Test
`TestACrashDuringTheCommitLeavesItUnknown`, which fails if any warning counts.
