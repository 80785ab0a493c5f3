# F169: `GetOn` took a logical replica for the primary

## Found by
An independent tester (a model).

## How it showed
A pool of replicas led to a standby that `pg_createsubscriber` had made a logical replica. With no node, 10 of 10 reads gave its old row, and the writer got a false `ErrWriteLost`.

## Cause
Any server that was not in recovery passed for the primary unless a node had a proof of another. Silence counted as consent.

## Fix
Such a server needs positive evidence. From a pool of replicas, it must be the very run, timeline and database that the primary's pool has led to in the last 1.5 s.
From any pool, it must be proved by a node or admitted, which `freshet.history()` now says.

A first try called `freshet.unadmitted()` from the query's connection. That passed on a healthy primary, and failed for a plain role just where it mattered, since its slow path needs the set-up's rights.

## Cost
With no node, a promoted server answers no query until it is admitted, just as it takes no write. No round trip is added. Under set-up 6 the admission is not checked.

## Test
`TestWithNoNodeALentQueryStaysOffACopyThatIsNotInRecovery` and `TestALentQueryWaitsForThePrimarysAdmission`.
