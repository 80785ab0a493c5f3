# TH8: No LOST for a write on a timeline whose number was used again (partly open)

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

**Still open:** a token that lies that far back, in a database that has been upgraded since its set-up, or still has the last release's set-up. Nothing in it records where the upgrade took up the log.

## Cost
The node protocol has one more field.

## Test
`TestANewNodeTellsAReusedTimelineFromAnUpgrade` and `TestANewNodeFindsAWriteOnAReusedTimelineLost` fail without the fix. The latter's last step is expected to fail.
