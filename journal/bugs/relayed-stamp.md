# relayed-stamp: a subscription's commit vouched for a restored copy, and wrong rows were served

## Found by
An independent tester (a model).

## How it showed
A shard updated row 1, applied a publisher's commit, and a node saved its rows. A restored copy updated row 2, and applied the same commit at the same position. The node loaded both rows wrong.
The logs had to agree to the byte, which took three tries with `pg_switch_wal`.

## Cause
A stamp is a commit's position and time, and for a subscription's commit the stream gives only the publisher's time. So another log can have the same stamp.

## Fix
A survey says whether a commit was relayed. Such a stamp counts only within the run under which the file was saved. The stream cannot tell, so under another run its stamps need a survey too.
A machine that is rolled back with its memory keeps its run, so there a file has the same limit as a lapse.

## Cost
If a shard's last commit before the save was a subscription's, a restart or a failover of its primary costs the saved rows. Without scouts either always does.

## Test
`TestARelayedCommitIsALandmarkOnlyWithinItsRun`. It does not align two logs: that was done by hand, before and after the fix.
