# TJ4: Removing a lost replica stops the shard's reads up to a minute later

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model).

## How it showed
A replica's machine was lost, and it was taken out of `members`. When `wal_sender_timeout` ended its connection, reads were refused until `freshet promoted`.

## Cause
The lingering connection is counted as a removed member that still follows.

## Fix
The connection of a member that was away when it was removed may end, unless its slot confirms more log. One that only the keepers cannot reach does confirm more, and becomes an unlisted standby.

**Still open.** Without a slot the role sees no sign of life, so the refusal stays: serving on would be wrong if a live one were promoted. So it does if no running node saw the replica as a member.

## Cost
A removed member that is cut off from both the keepers and its primary is taken to be lost, like one that is marked out ([K1](K1.md)).

## Test
`TestALostMemberMayBeRemovedWhileItsConnectionLingers` and, on real servers, `TestALostReplicaMayBeRemovedWhileItsConnectionLingers` failed before. `TestARemovedMemberThatIsOnlyOutOfReachIsAStranger` guards the other side.
`TestALostMemberWithoutASlotMayBeRemovedWhileItsConnectionLingers` is expected to fail.
