# UA1: a replica that a member's address had left was never watched again

## Found by
An independent tester (a model), who was asked to break the rule of [TL1](TL1.md).

## How it showed
A member's DNS name moved to a new replica. The old one streamed on and was promoted, and reads were stale.

## Cause
A tie lasted as long as its connection, even when the member showed another receiver.

## Fix
A tie lasts as long as the member shows its receiver. The connection may then linger and end, unless it proves to be alive, which makes it a stranger's. It does so by confirming more log a second later,
or because the member's new server had started before the last one answered.

**Still open, as part of TL1.** If the new server started later, and the old one shows no position (it has no slot, or the primary writes nothing), the keepers see exactly a restart with a lingering connection.
The same holds if no keeper saw both servers. Refusing there would stop a healthy shard after the crash of a replica's host.

## Cost
The old server is an unlisted standby, so stopping it over a second after the move needs `freshet promoted`, as after an edit of the URL. etcd's record gains the list `Left`.

## Test
`TestAServerThatAMembersAddressHasLeftIsWatched` and `TestNoHistoryOfRoamingReplicasHidesAnUnlistedStandbyThatHasLeft` failed before. The first one's last step is expected to fail.
