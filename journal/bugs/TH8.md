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

**Still open:** a token that does lie that far back. A node would have to know that the database was never upgraded. The badge's row could show that, since it has the same `xmin` as its table's row in
`pg_type` only until an upgrade. That was not tried.

## Cost
None.

## Test
`TestANewNodeFindsAWriteOnAReusedTimelineLost` fails without the fix. Its last step is expected to fail.
