# TH8: No LOST for a write on a timeline whose number was used again

## Found by
An independent tester (a model).

## How it showed
A failover was undone, which discarded a write. A later failover took timeline 2 again, and all nodes restarted. The writer got the older row, with no `LOST`.

## Cause
`judgeStranger` compares a token of an unknown run only with the end of its timeline. This one lies before the timeline's start.

## Fix
A writer's token that lies before the start of its timeline is lost, unless it could be from before a `pg_upgrade`, which must never get `LOST`. An upgrade takes up the log on timeline 1,
at least 16 MB past such a token. So the token is spared only if it lies that far before the history's first fork. The same bound now applies to a timeline that is higher than the present one.

Nor is it spared if its badge was drawn in the present database system. The badge's row then has the same `xmin` as its table's row in `pg_type`, which an upgrade makes anew.

A writer's token now also names its database system, by a digest of the system identifier and the database's oid. An upgrade changes that, so a token that has the present digest is never spared.

**It cannot be closed** for a token that set-up SQL 1 or 2 made, so that is an upgrade note. It has a timeline, a position and a run's name, and those can be the same in two histories. In one the write was on a timeline 2
that was given up. In the other it was on a timeline 2 from before an upgrade, and is kept. Both end in an upgraded database on a later timeline 2, which keeps no record of where the upgrade took up the log.
No new signal reaches a token that was made before it existed.

The same goes for *twins*: a deposed primary that restarts as a standby and is promoted again at its successor's fork. A token that names no run is the same on both, and no node need ever see the twin.
The simulator found this in 2 of 400 runs with such tokens. Its checker now excuses just those writes in that test, and `TestAWriteOnATwinIsLostToATokenThatNamesNoRun` shows them.

A second reader (a model) checked this, and it stands: nothing that the set-up adds today has a record of runs from before it. But the present set-up also left the digest out, for a caller that may not run `pg_control_system`.
It is now read with the rights of the role that ran the set-up.

## Cost
The node protocol has one more field. Each part that `freshet.token` makes is 14 bytes longer, and the function reads the control file. Two systems have one digest once in 80,000 times.

## Test
`TestANewNodeTellsAReusedTimelineFromAnUpgrade` and `TestANewNodeFindsAWriteOnAReusedTimelineLost` fail without the fix. The former's case "undone after an upgrade" failed without the digest. The latter's last step, with a token of an earlier set-up, breaks the assumption.
