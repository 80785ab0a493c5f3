# One node with another store's file took the cluster over when all restarted at once

## Found by
An independent tester (a model), on real processes.

## How it showed
Four nodes were killed and started at once, and one had been given another store's file. All four then served that store's rows, in the one try that was made. Release 0.5 did so in one of three tries, and otherwise stopped the odd node.

## Cause
A file that shares no database with the cluster's is taken for an edit if no other node runs, since that is how a stopped cluster is given a new store.
With [quick joining](../quick-joining.md), nodes that were starting told the odd one at once that none ran.

## Fix
A node with such a file goes last: it waits for every other node that has a liveness key, old or new. The others join meanwhile, and it is then refused. If every file has the new store, all wait until the old keys lapse, as in 0.5.

The first try waited only for the old keys. It passed its test and changed nothing on real processes, since the others replace their keys at once.

That wait had no end, which a full run of CI showed: a node that waited for a silent one to be heard of kept its key, and the silent one, once restarted, waited for it.
A node now goes last for 10 s only. `TestANodeDoesNotStartWithAnotherServerWhileHalfOfTheNodesMayStillServeTheOld` failed without that.

## What is left
After a clean stop there are no keys to wait for, so the first node to start decides. The same holds if the others start seconds later. That cannot be told from an edit on purpose.

## Test
`TestANodeWithAnotherStoresFileDoesNotOvertakeThoseThatStartWithIt` failed before. On real processes the odd node was then refused in four of four tries, and a fleet whose files all had the new store took it in four of four.
