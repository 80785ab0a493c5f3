# TD1, TD2: N20's fix refused written keys while the synchronous replica could not tell how far it was

## Found by
An independent tester (a model), attacking the fix of [N20](N20.md).

## How it showed
Commits were acknowledged, and their keys refused. In one case the list was `FIRST 1 (a, b)`, and `a` was catching up or being rebuilt. In the other the keepers could not reach a synchronous replica that had no slot.

## Cause
PostgreSQL takes the first standbys that are streaming, and the keeper took the first that are connected. The role cannot see a standby's state or position in `pg_stat_replication`.

## Fix
In those two cases only, a commit is also secure once the primary shows it and a replica holds it. The status of a primary says when its listed replicas lack log.
The first attempt took the log between shown commits for secure too. The simulator then served a row that only the asynchronous replica had.

## Cost
A primary also shows a commit whose wait was cancelled, or that it recovered in a restart. In those two cases such a commit can be served, and a failover can take it back. So the fix of [TD9](TD9.md) has replaced this one.

## Test
`TestReadsGoOnWhileTheSynchronousReplicaIsOutOfReach`, and the tests of TD9.
