# N602: Under `rollout`, a session goes back between two replicas (open)

## Found by
An independent tester (a model).

## How it showed
A query took two replicas in turn, and obeyed `NeedsPrimary`. One was 0.3 s late, and all 40 sessions went backwards. So they would without Freshet.

## Cause
A query tells `rollout` neither its server nor its position.

## Fix
None. An answer from the same replica as before looks like one from another, which may be older.
Only the primary could tell, if it ran every query that follows another within `MaxLag`. That is nearly all of them, which an application that has replicas for its reads cannot be expected to bear. It was not built.

## Test
`TestASessionDoesNotGoBackBetweenTwoReplicas` is expected to fail.
