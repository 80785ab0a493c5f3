# UG2: a replica with a name of its own is not tied while another member is out of reach

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model).

## How it showed
One replica was marked out and out of the keepers' reach, but streamed on. Another had no slot, and the `application_name` `standby1`. Its second restart stopped reads until `freshet promoted` (2 runs of 2).
No standby was unlisted. It did not happen before the fix of [UA4](UA4.md).

## Cause
`direct` counts a member that does not answer as a possible relay, since nobody can list its standbys. A connection without a slot then needs its member's name or the replica's default name. The manual named this rule only for unlisted standbys.

## Fix
None was built, and the manual now gives the whole rule. The replica may really follow the member that is out of reach, while `standby1` is an unlisted standby. The keepers get the same answers in both histories, since
their role can read neither `primary_conninfo` nor the receiver's peer. A tie would bring back the stale reads of UA4.

## Cost
The refusal, until `freshet promoted`. A replica with its member's name or a slot does not meet it.

## Test
`TestAReplicaWithItsOwnNameMayRestartWhileAnotherIsOutOfReach`, whose last step is expected to fail. The step before it holds the unlisted standby's history.
