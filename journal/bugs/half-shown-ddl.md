# half-shown-ddl: a lone primary's stream left out writes behind DDL that was logged but did not show

## Found by
A review (a model) suspected that the decoder's view could run ahead of the probe. A test then showed it.

## How it showed
The backend of `ALTER PUBLICATION ... DROP TABLE` was stopped after it had flushed its commit. Later updates were acknowledged, and the old rows were served for as long as it stalled.
A concurrent detach and renamed key labels did the same, and renamed labels of a value gave rows that no query showed.

## Cause
The decoder goes by DDL from its commit record on, and a probe only once the transaction has left the list of running ones. Where there are replicas, a keeper waits for one to replay
the log or looks at the locks. A lone primary had no such rule. The first attempt to show it, with DDL that waits for a missing standby, held: that log is not taken for durable.

## Fix
Each such change leaves its id in `xmax` of a row that the probe's sign already reads. A probe names the tables whose rows have the id of an open transaction there, unless an
exclusive lock keeps writers out. The keeper takes their keys for incomplete up to that probe's position.

Holding the whole stream back meanwhile, as with replicas, would have made a shard stale for as long as any migration is open.

## Cost
While such DDL is open, a primary's stream keeps the table's entries only until the next write to the shard, and carries no rows. The commit would have dropped those entries anyway, but a rollback would not.
Each probe takes the full fingerprint while a transaction is changing one of those catalog rows.

## Test
`TestAWriteBehindDDLThatIsLoggedButNotShownIsNotMissed` gave a wrong row in all five cases without the fix. `TestOnlyOpenDDLThatLetsWritersPassUnsettlesATable` bounds the cost.
