# crash-under-load: `LOST` after an ordinary crash during a bulk load

## Found by
An independent tester (a model), on real servers. No release had it.

## How it showed
A lone primary crashed 150 MB into a load of about 220 MB/s. Without scouts, or with `wal_keep_size = 0`, readers' tokens from before the load got `LOST`, where 0.5 gave none.
With `wal_keep_size = 0` so they did if it crashed just after `pg_switch_wal()`.

## Cause
Where [a look-back](../look-back.md) cannot read the log, the next run had to begin within 16 MB of the last probe's position, or 1 MB if the file was gone. Such a load writes 22 MB between two probes, and a switch skips up to a file.

## Fix
A run may also write unseen as much as it was seen to write in its last 2 to 4 s, and may switch to the next file.

## Still open
A crash in the first 0.2 s of a load comes before the probes have seen its pace. With `wal_keep_size = 0`, one that came 20 MB into a load still gave `LOST`.

## Cost
A copy that takes a busy primary's place can end that much further on, and [pass for a crash](K4.md).

## Test
`TestARunMayWriteUnseenAsItDidInSight`, and the variant "just after a switch of files" of `TestAnOrdinaryCrashLosesNothingForAReader`.
