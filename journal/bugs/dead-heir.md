# Stopping nodes left their clients to a dead one

## Found by
An independent tester (a model), who froze one of four nodes and restarted the other three.

## How it showed
Reads failed for 11 s, where a restart of all four costs none. The three left after 2 s, and then referred their clients to the frozen node for 8 s. Back again, they waited 4 s for its removal.

## Cause
A handover ignored a node whose liveness key had lapsed, but that node's record stayed, and gave it every slot. Only a running member removes such a record, and none was left. Release 0.5 has the same rule.

## Fix
A node that is leaving serves on until every node that has lapsed and is not heard has been removed, within the handover's 10 s.
The same restart then stopped in 3.2 and 3.5 s, and the Node.js client failed none of 800 reads, against 1,145 failures before.

If all nodes crash and one stays away, reads still fail for about 4 s, until the others have removed it.

## Test
`TestALeavingNodeStaysUntilADeadOneIsRemoved`.
