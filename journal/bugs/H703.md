# H703: A read of another key took a seized write out of the token

## Found by
An independent tester (a model), on real processes.

## How it showed
A session wrote a row that a seizure then left behind. The shard and a node with no etcd had restarted. The session read another key there, got an empty token, and then the older row with no `LOST`. def741c has it too.

## Cause
Any read settles a part whose run the node has not seen, and drops it if it is old. Unlike the other two places that drop a part, that one did not ask about seizures.

## Fix
It asks. The part is still moved to the node's log, and keeps its key and epoch.

## Cost
The token keeps that part until its key is read.

## Test
`TestAReadOfAnotherKeyKeepsASeizedWriteInTheToken` got the older row without the fix.
