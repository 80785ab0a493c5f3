# K6: a failover or restore of the old shard during the copy went unnoticed (also E15)

## Found by
A review (a model) of the manual's exceptions.

## How it showed
By the manual, the mover had to notice that, or the copy could keep discarded writes and lack later ones.

## Cause
Nothing compared the two shards' rows.

## Fix
The receipt holds a digest of the rows as released, and the take compares its own: see [moves.md](../moves.md). With `freshet.check_rows = off` the mover answers for the copy.

## Cost
A scan of the cached tables in both steps.

## Test
`TestTakeRefusesAWriteThatTheOldShardsFailoverDiscarded`. It came with the receipts, and was not run against the code before them.
