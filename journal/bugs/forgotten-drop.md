# forgotten-drop: saved rows outlived a spot check's drop

## Found by
Reading, when saved rows were designed.

## How it showed
A node saved wrong rows and stopped. Another node's spot check dropped the table, and that node stopped too. The first came back and served the wrong rows again.

## Cause
Only an operator's drop was in etcd. A spot check's was passed from node to node, and ended with the last that knew of it.

## Fix
Every node records in etcd each drop that it knows and etcd lacks, with its count and cause: twice a second, and once more before it stops. The count stays the same, so nothing is dropped twice.
A node without etcd removes its files instead.

## What is assumed
| The file is right | The file is wrong |
| --- | --- |
| A node saves and stops. Later all others stop, and it starts alone. | The same, but in between a table was dropped, and etcd was down from then until the last node had stopped, or was restored to before that. |

The node finds the same file, the same etcd and the same database, since nodes write nothing there. A node that stops with such a drop logs an error, which says to run `freshet drop`.

## Cost
A table whose streamed rows are distrusted now stays so through a restart of all nodes. `freshet drop` ends that, as the status says.

## Test
`TestASpotChecksDropReachesTheFileOfANodeThatWasDown` got the wrong row without the fix. `TestAPassedOnDropIsRecordedAsItIsAndNeverLowersTheRecord` has the counts.
