# P205: A clone with the name of a cascading member acknowledged commits unseen

## Found by
An independent tester (a model), on real processes.

## How it showed
Member C streamed from B, and its unlisted clone from the primary. The clone acknowledged a commit while B stalled, and reads stayed stale. A member with no `application_name` allowed the same.

## Cause
The primary's one connection with a member's name passed for that member's, as long as the member had any receiver.

## Fix
It now must also be the only connection of that name on any replica, and the member must have connected by that name, which the new `freshet.receiver_name()` tells. Where it cannot, any unlisted standby is a doubt.
A member that follows an unlisted relay shows nothing by names. So proofs cover all that the primary's senders have confirmed, and a connection that confirms more than its member then holds is not that member's.
The start times of sender and receiver were considered, and not used: a receiver can wait minutes for its connection.

## Cost
Under a set-up that lacks the function, or whose role lacks `pg_read_all_stats`, a shard with an unlisted standby needs its primary.

## What is left
Behind an unlisted relay, a commit that the clone alone acknowledges after the primary's very last answer is missed. While the primary answers, [none is](P201.md).
To match the receiver's host with a member's would show the relay, but not end this, since a clone may also connect after that answer:

1. The primary dies. The replicas answer, and a quorum's reads must go on.
2. The primary is cut off from the keepers and the replicas. A clone connects, and acknowledges a commit.

The keepers get the same answers in both, and to refuse would take from `acks: quorum` all that it gives. The primary cannot refuse instead, since no trigger learns who acknowledges a commit.

An independent tester (a model) tried to break this. A lease would not do, by which the primary's trigger refuses writes once no keeper has been heard: a commit that passed the trigger just before the cut waits for as long as it takes a clone to connect.
Nor can the trigger look at `pg_stat_replication`, for the same reason. So the manual assumes that only members use the names in `synchronous_standby_names`.

## Test
`TestAQuorumEndsAtTheFirstSightOfWhatMayAcknowledgeInAMembersPlace` and `TestProofsCoverWhatAMembersLookalikeHasAcknowledged` failed before. `TestAReplicaTellsTheNameByWhichItHasConnected` holds the probe's part.
`TestACommitThatACloneAcknowledgesOutOfTheKeepersReachIsCovered` shows what is left.
