# TO9: `doctor` advised a promotion beside a running primary

## Found by
An independent tester (a model). A review of every remedy (a model) found the others below.

## How it showed
A primary crashed, was marked out and came back. `doctor` said to promote its replica, and then found no fault with two primaries.

## Cause
`doctor` never asked members that are marked out, and did not look whether the replicas receive WAL. More generally, remedies left out the state in which they do harm.

## Fix
`doctor` asks marked members for their role, and one that runs as a primary is a fault. It advises a promotion only if none does and some replica has no WAL receiver, and then only once the old primary has stopped.

| Remedy | Harm | Now |
| --- | --- | --- |
| Set `synchronous_standby_names`, or Patroni's strict mode | Stops commits while no replica streams | Names that step first |
| The same, for `ANY 2 (*)` | Lowered it to `ANY 1` | Keeps the number |
| Turn `synchronous_commit` on | Stops commits while the replicas are down | Names that step first |
| Rename a standby to `never_promoted` | Stops commits that wait for its name | Says so |
| Limit `max_slot_wal_keep_size` | Loses a slot that is further behind | Says so |
| `REVOKE` writes | Stops an application that shares the role | Advises a role of its own first |
| Raise `max_wal_senders` | Replicas with less stop replaying | Names them |
| `member out` for a member that does not answer | Led to this bug for a primary | Excludes the primary |
| In `status`, three remedies that promote a replica | A second primary | Stop the primary first |
| In `status`, mark a second primary out | It goes on taking writes | Stop it as well |

## Cost
A marked member that drops packets holds `doctor` up for 10 s. A deposed primary that is marked out and left running is now a fault.

## Test
`TestNoPromotionIsAdvisedWhileThePrimaryMayRun`, `TestNoFixMakesCommitsWaitForReplicasThatAreDown`, `TestNoFixLowersTheNumberOfCopies` and `TestNoRemedyPromotesBesideARunningPrimary` failed before. The other rewordings have no test. `TestMembersMustBeTheServersOfOneShard` expected no finding for a marked primary that still ran. It now expects the fault, and none once that server has stopped.
