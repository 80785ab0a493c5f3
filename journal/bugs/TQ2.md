# TQ2: A new standby was taken for a member that was down

## Found by
An independent tester (a model), who was asked to break the roll of [TL1](TL1.md).

## How it showed
After a failover and a rolling restart, a standby with its own name and slot was seated as the dead old primary. Once it was promoted, reads were stale for good.

## Cause
A member that had never been seen to follow could be given any new connection.

## Fix
Such a member is given only a connection with neither a slot nor a name, and only at a keeper's first census. Any other is a stranger's until the member answers and claims it.

Allowing no later guess at all failed `TestAnotherReplicaIsNotTakenForAStandbyThatHasLeft`: a new member's connection then passed for a standby that had left. So the guess also stays where it keeps that refusal.

## Cost
If a replica without its member's name connects and is lost before the keepers ever reach it, reads are refused until it is back with its slot, or `freshet promoted` is run.

## Test
`TestAStandbyDoesNotPassForAMemberThatHasNeverAnswered` failed before. `TestAMemberThatFollowsBeforeItAnswersIsNoStranger` covers the other side.
