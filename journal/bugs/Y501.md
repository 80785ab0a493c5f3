# Y501: With no node, every writer got `ErrWriteLost`

## Found by
An independent tester (a model).

## How it showed
At a share of 0, on a healthy shard. Tests of `rollout` failed too. It was never released.

## Cause
`freshet.birthmark_start` gained an argument, which `freshet.history()` did not pass. `rollout` took an undefined function for a database with no set-up.

## Fix
It passes the argument. Any error of a `freshet.history()` that exists now refuses the query, and is named.

## Cost
None.

## Test
`TestAHistoryThatFailsIsNotTakenForNoSetUp`, `TestWithNoNodeASeizureIsToldFromAMove` and `TestAQuerysPositionIsOfTheShardThatOwnsItsKey`.
