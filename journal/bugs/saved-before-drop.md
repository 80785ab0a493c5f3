# saved-before-drop: rows from before a drop stayed on disk, and could be served again

## Found by
An independent tester (a model).

## How it showed
A node without etcd had a table dropped, saved its rows, and restarted. A second `freshet drop` succeeded and left the file, so a crash would have brought the dropped rows back.
The command also succeeded if the node had never opened the file, or had failed to remove it.

## Cause
A file holds the count of each table's drops. Only etcd's counts last, so after a restart a new drop can have the count that the file has already seen. That goes for a spot check's drop in a cluster too.
And the node watched only the files that it had opened or written, and forgot one before it was gone.

## Fix
A file's drops count only as far as the node knew of them when it started. Every shard may have a file until one has been removed, the directory is then synced, and a drop without etcd fails until then.

## Cost
A node that returns loads no rows of a table which a spot check has dropped, while other nodes remember that drop. `freshet drop` ends that, and so now does [its record in etcd](forgotten-drop.md).

## Test
`TestADropRemovesAFileThatCameAfterAnEarlierDrop` and `TestADropRemovesAFileThatTheNodeHasNotOpened`.
