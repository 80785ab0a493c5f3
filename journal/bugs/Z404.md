# Z404: A restart of all nodes forgot a write that no quorum had

## Found by
An independent tester (a model), who tried to break the fix of [H405](H405.md).

## How it showed
A clone acknowledged a write whose token had no record. The nodes restarted, and a failover then discarded the write. Its token gave the older row.

## Cause
Only the nodes' memory had where the quorum's word began. That was no reason to store the shard's account, and a node took nothing from an account about the run that was still current.

## Fix
The account has that position, is stored when it changes, and gives it to a node that starts beside the same run.

That left nodes with no etcd. But `freshet.token` waits until the replicas have its very position. So a writer's token past a fork shows the loss by itself, and no longer gets the quorum's excuse.
The Go client's token waits only by its record's commit. If that fails, it now says so by lying two bytes past a record's end, and keeps the excuse. So does every token under def741c's set-up.
The simulator's tokens wait for no replica, so each that lies past its commit is now of that kind.

Under def741c's set-up no token says that it waited, so with no etcd the restart still forgot the loss. Since 014b2528, nodes serve no shard with that set-up.

## Cost
One more field in the account, which def741c ignores, and a write to etcd when it changes. def741c's Go client now also waits for the replicas to have its token's position.

## Test
`TestANodeThatStartsRemembersWhatTheRunAcknowledgedWithNoQuorum` failed before. A first fix only read the account, and the tester's script showed that it was never written.

`TestANodeWithoutEtcdThatRestartsReportsTheLossOfAWriteThatOnlyACloneHad` gave the older row in 4 runs of 4 before the second fix, and passes.
`TestANodeThatFindsAnOlderSetUpSaysToRunTheNewOne` shows the refusal.
