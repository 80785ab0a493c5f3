# TD10: No LOST after a second restore, from a later copy of the original log

## Found by
An independent tester (a model).

## How it showed
A write made between the two restores was gone, and its token got the original's row.

## Cause
The third run began past all that the second had written, as after a restart.

## Fix
Between a restore and the end of the log that it cut short, two logs share positions. A run that begins there is taken for a copy of the first if it lacks log, is a recovery,
begins at the first log's very end, or begins over 16 MB past the last known position. Any fork there empties the shard. A copy that fits none of these is part of [K4](K4.md).

## Cost
A false alarm if the primary is restarted there after writing over 16 MB that no keeper saw.

## Test
The cases "of a restore, and then" of `TestTheFateOfAWritersToken`.
