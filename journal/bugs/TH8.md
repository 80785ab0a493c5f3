# TH8: No LOST for a write on a timeline whose number was used again (open)

## Found by
An independent tester (a model).

## How it showed
A failover was undone, which discarded a write. A later failover took timeline 2 again, and all nodes restarted. The writer got the older row, with no `LOST`.

## Cause
`judgeStranger` compares a token of an unknown run only with the end of its timeline. This one lies before the timeline's start.

## Fix
None was tried, for lack of time. Such a token could be called lost, but one from before a `pg_upgrade` looks the same once the new system has reached its timeline number, and must never get `LOST`. A fix has to tell the two apart.

## Cost
None.

## Test
`TestANewNodeFindsAWriteOnAReusedTimelineLost` is expected to fail.
