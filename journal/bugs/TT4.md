# TT4: with another size of WAL segment, a restart or an upgrade gave a false `LOST`

## Found by
An independent tester (a model), who was asked to break the fix of [returned-log](returned-log.md).

## How it showed
With 64 MB and archiving, a restart after a restore. With 4 MB, a clean `pg_upgrade`.

## Cause
16 MB stood for one segment.

## Fix
Probes read `wal_segment_size`, and reports carry it.

## Cost
One more number in each report. An upgrade that also changes the size is judged by the new one.

## Test
`TestARestartOrAnUpgradeLosesNothingWithAnySizeOfSegment`, which failed before.
