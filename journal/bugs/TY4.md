# TY4: a replica that followed a restore drill led `status` to advise stopping the real primary

## Found by
An independent tester (a model).

## How it showed
A restored backup was promoted with `archive_mode` on. A replica then took its timeline from the archive, and reads were refused.
`doctor` said that no member was a primary. `status` advised promoting the replica with the most WAL, which held the drill's data.

## Cause
Both took the newest timeline for the right one, even if only a replica showed it.

## Fix
Both now name the replica and the member that went on without it, advise no promotion, and give the steps for either side. The log cannot tell a drill from a failover to an unlisted server, so the refusal stays.
Both sets of steps were run on real processes. Two related texts were corrected:

- `doctor` offered `member in` for a marked primary that had been deposed. It now reports the later timeline, or the silent member that may have deposed it.
- After a restart, `status` said that a marked primary "has been promoted". It says so only of a member that it has seen as a replica.

## Cost
None. Only texts changed.

## Test
`TestAReplicaOfATimelineWithNoPrimaryIsNamed`, in `proof` and in `doctor`, and `TestAMarkedPrimaryIsNotSaidToHaveBeenPromoted`. Each failed before.
