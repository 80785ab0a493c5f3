# Z404: A restart of all nodes forgot a write that no quorum had

## Found by
An independent tester (a model), who tried to break the fix of [H405](H405.md).

## How it showed
A clone acknowledged a write whose token had no record. The nodes restarted, and a failover then discarded the write. Its token gave the older row.

## Cause
Only the nodes' memory had where the quorum's word began. That was no reason to store the shard's account, and a node took nothing from an account about the run that was still current.

## Fix
The account has that position, is stored when it changes, and gives it to a node that starts beside the same run.

## Cost
One more field in the account, which def741c ignores, and a write to etcd when it changes. Nodes that are all killed before that write, or have no etcd, still forget it.

## Test
`TestANodeThatStartsRemembersWhatTheRunAcknowledgedWithNoQuorum` failed before. A first fix only read the account, and the tester's script showed that it was never written.

`TestANodeWithoutEtcdThatRestartsReportsTheLossOfAWriteThatOnlyACloneHad` is an expected failure for the node without etcd. It gave the older row in 4 runs of 4, and `LOST` in one run with the restart left out.
