# X212: A setting of Freshet's own role hid a weak default

## Found by
An independent tester (a model), on real processes.

## How it showed
The servers' `synchronous_commit` was `local`, and Freshet's role had `on`. A commit returned while both replicas stalled, and reads stayed stale.

## Cause
The probe took its own session's value for the one that applications get.

## Fix
It does so only if that value comes from the server. Otherwise the database's stored setting decides, and with none the default is unknown, which is a doubt. So is a weak setting of any role that can log in. The first fix looked only at roles with a grant on a cached table, and a second tester (a model) wrote through a view (W306).

A session that began under a weak setting keeps it after the reset, and no catalog shows that. Its commit gave a stale strict read. Proofs now cover [all that the primary shows](P201.md).
Once the primary is out of reach, such a commit counts as one whose session turned the setting down.

## Cost
A shard with either doubt needs its primary, until the setting that `freshet status` names is reset.

## Test
`TestAQuorumEndsAtTheFirstSightOfWhatMayAcknowledgeInAMembersPlace` and `TestACommitOfASessionThatKeptAWeakSettingIsNotMissed` failed before. `TestAProbeGoesByTheSynchronousCommitThatWritersGet` holds the probe's part. `TestAProbeSeesTheDatabasesSynchronousCommitChange` had expected the bug's answer at its end.
