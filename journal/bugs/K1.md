# K1: An unlisted standby, or a member that is marked out, is promoted while the old primary lives

Closed by the [interlock](../interlock.md): a server that keepers do not watch takes no write after its promotion. What follows is of the code before that.

## Found by
The manual listed both as exceptions. An independent tester (a model) wrote the scripts.

## How it showed
Plain and strict reads missed the promoted server's write, and its token got `LOST`.

## Cause
Proofs asked only members in service, and probes did not look at the standbys.

## Fix
**Marked out.** Work after c2c423e probed such a member twice a second, and believed its mark again after 10 s of silence. Now proofs and `LOST` wait for it as long as it answers within 300 ms,
and a promotion that was seen stands until `freshet member in` or `freshet promoted`.

**Unlisted.** Probes list each member's standbys. Once one that no member accounts for has left, there is no proof until it is back or listed, a member is promoted, or `freshet promoted` names the primary.
Backup tools are exempt, and so is a standby with `never_promoted` in its name. Nodes pass the count on to new keepers. They are counted and not matched, since standbys need not have their members' names, and
the role cannot see their addresses. Refusing for as long as one is connected was rejected: adding a replica would stop all reads.

**All nodes restart.** A shard's first keeper copies the count to etcd's `past/SHARD` within half a second, and a node that starts takes it as a lower bound. Taking it as exact, like a running node's, would have hidden
a standby that came meanwhile for two minutes. The count now names its database system, so another store does not inherit it.

**Cut off.** The roll of [TL1](TL1.md) has since replaced the count. A standby whose slot confirms none of the waiting log for a second counts as gone, until it confirms more. A clone that has
a member's name is told apart by the slot.

That also holds at the end of a WAL segment, where a standby used to pass for an archiver. An archiver with a name of its own must now declare `never_promoted`.
`TestAStandbyThatWasOnlySeenAtASegmentsEndIsSilentOnceCutOff` failed before.

**The primary dies.** Under `quorum`, replicas went on proving freshness while a standby of the dead primary was promoted. Now they prove nothing while the primary does not answer, unless every unlisted standby
is seen to follow one of them. So such a shard has no hits until a member is promoted. `TestAQuorumDoesNotOutliveThePrimaryOfAnUnlistedStandby` failed before, and an older test that asked for those hits now declares its standby `never_promoted`.

**Still open.** Nothing shows the promotion of a marked member that the keepers cannot reach, or of a standby that no node has seen connected. A standby that is cut off seems connected for a second, and until `wal_sender_timeout` if it has no slot or the primary writes nothing.
These look exactly like a server that is down, does not exist, or is idle, beside which a healthy shard must be served. A node without etcd stores nothing, so its restart loses the count.

## Cost
Stopping an unlisted standby, a removed member included, stops the shard's reads until the command is run, even if no node ran at the time. Each regular probe runs one more statement. A marked member that answers is probed like the others.

An unlisted standby with a slot that stalls stops the proofs after a second, for as long as it stalls.

## Test
`TestAnUnlistedStandbyThatIsPromotedStopsTheProofs`, `TestAnUnlistedStandbyThatLeavesStopsProofs` (it fails with the flaw `unlisted`), `TestProofsWaitForAMarkedMemberThatAnswers` and
`TestAPromotionAfterTheMarkStopsProofsUntilTheOperatorNamesThePrimary`. `TestAnUnlistedStandbyThatIsPromotedWhileNoNodeRunsStopsTheProofs` got the old primary's row without etcd's record. `TestAnUnlistedStandbyThatLeftBeforeAnyNodeStartedStopsProofs` is expected to fail.

`TestAStandbyThatFallsSilentStopsProofs`, `TestACloneWithAMembersNameIsToldApartByItsSlot` and, on real servers, `TestAnUnlistedStandbyThatIsCutOffStopsTheProofs` failed before the roll.
