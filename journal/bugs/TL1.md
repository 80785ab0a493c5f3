# TL1: an edit of the members forgets a standby that has left

Closed by the [interlock](../interlock.md): a server that keepers do not watch takes no write after its promotion. What follows is of the code before that.

## Found by
An independent tester (a model), who was asked to break the fix of [TH3](TH3.md).

## How it showed
An unlisted standby was promoted, and reads were refused. After a reload that added another replica (2 runs of 2) or renamed a member (3 of 3), plain and strict reads gave the old primary's rows.

## Cause
Standbys are counted, not matched. While one is missing, `listedSince` takes any added member for it. The renaming was [TL3](TL3.md), and is fixed.

## Fix
First the count became a roll that gave each connection an owner, by slot, name or guess, and knew a standby again by its slot or name. Three rounds of patches to those guesses each bred new bugs (TQ1 to TQ3, TV1 to TV3).

Now there is one rule. A receiver makes one connection, so when some receivers can have made only as many connections as they are, those are members', for as long as the members show those receivers. Any other is a stranger's, and when it ends there is
no proof until a member is promoted or the operator names the primary. Guessing, trading, returning, renaming, listing by name and the two-minute excuse are gone. etcd keeps the ties of every shard that has a replica.

Start times and addresses would tie more connections, but need `pg_read_all_stats`, which the role lacks. A first version gave a silent member's connection no time unless it had a slot. The simulator
then refused for good after restarts of replicas that have only their names, so such a connection has 30 s.

Reading the old code showed one more hole: a new keeper that heard a deposed primary first dropped the inherited strangers when it learned the newer timeline.

**Still open.** A standby that has the name and the slot of a member out of reach shows exactly what that member would. If neither has a slot, that lasts 30 s. The rule also assumes that a receiver's connection
is among those shown if it has one of that replica's names, or if no other standby could be a relay. [UA1](UA1.md) and [UA4](UA4.md) say what that leaves open.

## Cost
An unlisted standby that reconnects, also after a restart of its primary, needs `freshet promoted`. So does a replica's connection that ends before it is tied ([TD7](TD7.md), [TV1](TV1.md)).
etcd's `past/SHARD` is written when a replica connects or goes away. Earlier records are still read.

## Test
`TestNoHistoryHidesAnUnlistedStandbyThatHasLeft` and `TestNoHistoryOfMembersAloneIsRefused` play seeded histories against the truth, and both failed before the rule. So did `TestNoLaterConnectionIsTakenForAStandbyThatHasLeft`,
`TestACloneWithAMembersNameAndNoSlotIsAStrangerAtOnce`, `TestANewKeeperThatFirstHearsADeposedPrimaryInheritsAMissingStandby` and, on real servers, `TestAnotherStandbyWithItsNameAndSlotDoesNotEndTheRefusalForAPromotedOne`.
The last step of `TestACloneWithTheNameOfAMemberThatIsDownIsAStranger` is expected to fail.
The histories run with a busy and an idle primary. `TestNoSuddenMoveOfAnAddressHidesAStandbyOfAnIdlePrimary` is expected to fail.
