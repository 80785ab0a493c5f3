# TT1: with archiving, a plain restart after a restore passed for the return of the discarded log

## Found by
An independent tester (a model), who was asked to break the fix of [returned-log](returned-log.md).

## How it showed
Lost writes then read as absent with no `LOST`, and surviving ones got it.

## Cause
A run that began at the very end of a discarded log was taken to continue it. But with archiving a shutdown switches segments, so any two logs end at the same byte.

## Fix
Whenever a clean shutdown of the last run explains the position, a switch of segments included, that explanation wins.

## Cost
A real return that begins just after a switch, within 16 MB of the last run's end, looks like a restart. The manual lists that case under [K4](K4.md).

## Test
`TestAPlainRestartOrFailoverAfterARestoreBringsNoLogBack`, whose cases all failed before. The tester's script holds in both its modes.
