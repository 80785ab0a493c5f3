# N411: With no node, `rollout`'s `ErrWriteLost` never ended

## Found by
An independent tester (a model).

## How it showed
At a share of 0, after a primary's restart, a page with a long poll got that error for every read.

## Cause
`rollout` dropped the part with no note of its report, so each poll brought it back, as in [G302](G302.md).

## Fix
It forgets the part as a node's report does.

## Cost
None.

## Test
`TestALossThatNoNodeJudgedIsReportedOnceThoughAPollBringsItBack`.
