# TQ1: A clone with the primary's name was never watched

## Found by
An independent tester (a model), who was asked to break the roll of [TL1](TL1.md).

## How it showed
`pg_basebackup` copied the primary's `cluster_name`. Once that standby was promoted, reads were stale for good, although it had a slot of its own.

## Cause
A member's name excused any connection while that member followed nobody, and a primary never follows.

## Fix
A name excuses only what its member may have left behind: the slot must agree, and the excuse ends after two minutes. The primary's name excuses no new connection.

A clone that has a replica's name still passes for it, if both have no slot or the keepers do not know the replica's slot. That is listed under TL1.

## Cost
A named replica's lost connection that lingers for over two minutes, which takes a longer `wal_sender_timeout` than the default, now counts as an unlisted standby.

## Test
`TestACloneOfThePrimaryIsAStranger`, `TestACloneOfAMemberThatIsDownIsAStranger` and `TestACloneWithoutASlotIsAStrangerOnceItOutlastsAnyLostConnection` failed before. `TestACloneWithAMembersNameAndNoSlotIsAStrangerAtOnce` is expected to fail.
