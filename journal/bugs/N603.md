# N603: A query of the primary left no note

## Found by
An independent tester (a model).

## How it showed
One query always read the primary, and another read the same key from a late replica, obeying `NeedsPrimary`. All 40 sessions went backwards from the first to the second.

## Cause
The primary's answer was noted only if `rollout` had chosen it.

## Fix
A query that does not ask is noted too, unless the session has no notes, and so counts as having just read.

## Cost
For `MaxLag` after such a query, the session's others run on both servers.

## Test
`TestAQueryThatAlwaysReadsThePrimaryKeepsTheNextOffTheReplicas`.
