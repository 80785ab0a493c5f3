# TL1: an edit of the members forgets a standby that has left (partly open)

## Found by
An independent tester (a model), who was asked to break the fix of [TH3](TH3.md).

## How it showed
An unlisted standby was promoted, and reads were refused. After a reload that added another replica (2 runs of 2) or renamed a member (3 of 3), plain and strict reads gave the old primary's rows.

## Cause
Standbys are counted, not matched. While one is missing, `listedSince` takes any added member for it. The renaming was [TL3](TL3.md), and is fixed.

## Fix
The count is replaced by a roll that gives each connection an owner. The role can read a connection's name and slot, and a member's `primary_slot_name` and receiver. A standby that has left is known again only by its slot,
or without one by its name, so neither another standby's arrival nor another member's listing ends the refusal. Nodes and etcd pass the whole roll on. The special cases of TD7, TH2, TH3, TJ11 and TL3 are gone.

Addresses, start times and reply times need `pg_read_all_stats`, which the role lacks, and a receiver does not show its own port. So among connections with neither a slot nor a member's name the owners are still guessed.

**Still open.** A different standby with the same slot, or with no slot and the same name, passes for the one that left. PostgreSQL shows the role the same for both. For the default name, which is no sign of
identity, that is now limited to 20 s. Refusing after each reconnection would close it, but would stop a shard after every restart of its primary. That was not built. A standby without a slot can also pass for a member that is away, if that member's connection was guessed.

## Cost
A standby that left without a slot, and is listed under another name than it had, needs `freshet promoted`. So does one with the default name and no slot that stays away for 20 s.
Reports, polls and etcd's `past/SHARD` carry a name and a slot for each connection. A record that has only a count is still read.

## Test
`TestAnotherReplicaIsNotTakenForAStandbyThatHasLeft` and, on real servers, `TestANewMemberDoesNotEndTheRefusalForAPromotedStandby` failed before.
`TestAWrongGuessChangesNoVerdict` covers the guesses. `TestAnotherStandbyOfTheSameNameIsNotTakenForOneThatHasLeft` is expected to fail.
