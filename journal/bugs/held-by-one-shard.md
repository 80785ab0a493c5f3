# One sick shard kept clients from the rows of all others

## Found by
An independent tester (a model), who paused a primary during [a restart of all nodes](../full-restart.md#where-the-reads-wait).

## How it showed
Reads of healthy shards were refused, though their rows had been loaded.

## Cause
A node took no client until all its files were loaded, or for 1 s from its first row. A shard that has no proof cannot load, so that second always ran out, and with it the deadlines of the reads that had waited for the restart.

## Fix
The hold also ends once no row has come for 0.25 s. That covers a disk which stalls within a file.

Both builds ran side by side, with the load of `tramline-real-restart.yaml` and `--shards 4 --nodes 4 --scale 0.1`. These are the shares of the healthy shards' reads that were refused in the 4 s after each of three restarts:

| | Before | After |
| --- | --- | --- |
| One primary is paused | 18.0%, 15.3%, 16.4% | 2.3%, 1.0%, 4.9% |
| All shards are well | 0.17%, 0.22%, 0.23% | 0.16%, 0.30%, 0.27% |

## Test
`TestHowLongALoadingNodeTakesNoClient`.
