# TD7: A member's lingering connection was counted as an unlisted standby, and stopped the shard

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model), attacking the fix of [K1](K1.md).

## How it showed
After a failover across a partition, all reads were refused with every member healthy, until `freshet promoted`.

## Cause
A walsender outlives a lost link until `wal_sender_timeout`. Each connection beyond one for each member was unlisted, unless it was in a set of known ones, which a new keeper lacked and each count replaced.

## Fix
The set is gone. A connection with a member's name is that member's, and those of a deposed primary are ignored. A member without a name of its own has one connection even if it says that it has none. The number of
unlisted standbys rises only with a connection whose arrival no member's new receiver explains, or after two steady minutes. A new keeper starts from the last one's number.

## Cost
An unlisted standby that uses a member's name is not counted. One that arrives while a nameless member is away is counted two minutes after that is back. If all nodes start while a nameless replica with no slot
has two connections, the end of the old one still stops reads until `freshet promoted`. To a first keeper that is exactly an unlisted standby which leaves, and serving on would be wrong if that were promoted.

The rule of [TL1](TL1.md) has since replaced the count. A tie outlives a restart of all nodes if there is etcd, and a tied connection may end while its replica is out of reach. A connection that was never tied still
stops reads when it ends, since it may be an unlisted standby's: one that no node saw in use, one that came and went out of reach, or one that was found beside an unlisted standby that looks the same.

## Test
`TestConnectionsThatAreNoUnlistedStandbysMayLeave` and `TestAStandbyThatTookALostMembersPlaceIsCountedInTheEnd`. The tester's scripts showed the bug before, and hold now. `TestTheFirstKeeperOutlivesANamelessMembersOldConnection`,
`TestANamelessMemberMayReconnectOutOfTheKeepersReach` and `TestANamelessMembersOldConnectionMayEndBesideAStandbyWithoutASlot` are expected to fail, one for each trigger.
So are `TestAMemberMayRestartBesideAnUnlistedStandbyThatLooksTheSame` and `TestNoHistoryOfRoamingMembersIsRefusedThoughPooledAddressesMove`, in which that standby is the server which an address has just left.

## A further trigger
The simulator found it: `TestTokensThatNameNoIncarnationKeepThePromises` with seed 760008194, at 5b357ee and f17c7ed. The primary froze for a second just after a replica had connected, too soon for a tie.
Its next answer showed that another connection had ended, so the tie needed one more answer from the replica. That froze 6 ms later, and then crashed. Its connection had been enrolled by then.

Enrolling only after that answer was weighed, and not built: a real unlisted standby could then leave unnoticed for as long as other connections keep ending.
`TestAReplicaMayFailJustAsThePrimaryAnswersAgain` holds the history, and is expected to fail.

`TestOneSynchronousReplicaAmidOtherFaults` with seed 760014341 ends in the same refusal, at 585aacd and f17c7ed. The replica was out of the keepers' reach for 3 s, and the primary's links were cut as it came back.
That looks like this bug, but was not traced further.
