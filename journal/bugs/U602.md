# U602: A quorum's failover gives readers `LOST` if both keepers die in it (open without scouts)

## Found by
An independent tester (a model), on real processes. def741c gives the rows.

## How it shows
The primary crashes, both keepers are killed 0.3 s later, and a replica is promoted. Two other nodes run throughout, and 5 of 5 sessions that had read surviving rows get `LOST`.

## Cause
A node that hears no keeper for 2 s has not watched the run end, so it keeps that only to its last record. This is [U302](U302.md), the price of [K4](K4.md)'s fix.

## Fix
[A look-back](../look-back.md) shows that the promoted server has the log which the nodes knew, so the gap no longer matters.

## Without scouts
Nothing was built. To count such a gap as watched would hide a restore that falls into it.
That holds even if the promoted replica had been verified, since it can follow a restored copy past what it had then. The run could be kept up to that position, which nodes would have to tell each other and etcd.

## Test
`TestAQuorumsFailoverGivesNoAlarmThoughBothKeepersDie` was expected to fail, and passes. Without scouts it is still expected to, and passes with one keeper lost.
