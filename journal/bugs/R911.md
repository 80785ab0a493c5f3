# R911: Beside a job, a probe's new connection has a primary's misses refused (open)

## Found by
An independent tester (a model), on real processes. [R904](R904.md)'s fix caused it, and release 0.6 does not have it.

## How it showed
Under `acks: primary`, a pair's replica was down, and both keepers streamed from the primary. A job had updated one row, and ran on in `COPY FROM PROGRAM`, which `freshet.not_committing()` does not clear.
Both probes' connections were ended once, and the streams stayed up. Every miss of that table was then refused until the job ended. A replica whose replay is paused has the same effect. No answer was wrong.

## Cause
From reading: a probe's new connection takes every open writer for one from before its table was published, although the unbroken stream has all its changes.
`Reader.Shown` then goes by that connection's look at the locks, which gives no position while the job may be committing. With no current replica, no member is left to fill from.

## Fix
None yet. The keeper should remember each table that this run of the primary has shown with no old writer, with its `Version.Publication`. While that stays the same and no partition is unlisted, the stream can go on vouching for the table.

## Cost
None.

## Test
`TestMissesAreFilledBesideAJobAfterTheProbeHasReconnected` is expected to fail. It scripts a paused replica, and the answers of the probe's new connection.
