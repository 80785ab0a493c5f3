# Telling an open transaction from a stalled commit

A primary logs a commit before it shows it, and a replica can show it meanwhile. If that replica is then gone, a fill from the primary takes a session back ([UE2](bugs/UE2.md)).
The nodes' role sees only that the writer holds its locks, as an idle one does. So keepers guessed, by whether etcd knew of a former replica. That was wrong without etcd, and refused too much with it ([UN5](bugs/UN5.md)).

`freshet.not_committing()` runs with the rights of the set-up's owner. A writer that it lists, after a position was read, will commit past that position. One such sight is enough for a keeper's start.

| Evidence | Taken | Why |
| --- | --- | --- |
| It waits for its client's input, a lock, a sleep or a table's page | Yes | No commit does between its record and the release of its locks. It covers idle transactions and most statements. |
| It has no transaction id | Yes | It has nothing to commit. The locks show this to any role. |
| Its state is `idle in transaction` | No | The wait says the same, and needs no `track_activities`. |
| It waits to write to its client | No | A commit whose wait was cancelled sends its warning before it shows. |
| It is active, and its query is no `COMMIT` | No | A statement outside a block commits under its own text, and so does a driver's `Sync`. |
| It has a snapshot | No | A commit can still hold one. |
| It is prepared, and no backend may be running `COMMIT PREPARED` | Yes | Nothing says which one a backend is finishing, so all are cleared or none. |

A look that clears all writers also holds for DDL. But the probe's catalog was read before the look, so that counts only from the next probe on. This closed [UE3](bugs/UE3.md) with no flag for each table.

## Figures

Looks, 100 ms apart, until the writer was cleared. Three runs each, on PostgreSQL 18 and a crowded machine:

| The writer | Looks |
| --- | --- |
| Inserts 30 million rows | 2, 12, 32 |
| Updates 2 million rows | 4, 29, and not before the statement ended, at 34 |
| Joins tables that are in memory | Not in 40 |

## What it costs

A lone primary that never had a replica is served worse than before in three cases, each only when a keeper starts beside an open writer, and only for that writer's tables (all, if it has run DDL on a cached one):
a statement until it is first seen to wait, a writer of another role if the owner lacks `pg_read_all_stats`, and any writer under a set-up from before this function.
Keeping the old guess for those would have kept the wrong answer for them, and the record in etcd. A refusal that names its transaction was preferred.

A keeper among several nodes also used to be careful for its first 6 s on a shard that had had replicas. etcd now keeps a former list until no keeper has it, so only that list counts.
