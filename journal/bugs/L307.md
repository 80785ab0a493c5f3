# L307: A shard that was rebuilt from its schema claimed buckets that it had given away

## Found by
An independent tester (a model), on real processes.

## How it showed
After a move, each shard was rebuilt from `pg_dump --schema-only` and its rows, and set up. Two shards then acknowledged one row. The taker's set-up failed, with advice to delete its live rows.

## Cause
With `freshet.shard` empty, the set-up took itself for the first, and claimed the initial buckets.

## Fix
The dump has `freshet.compiled()`, with the shard's number and epoch. If that epoch is not the first, the set-up stops, and names the tables to copy.
To take the buckets from that function was rejected: it lacks their epochs, and a move may have followed the dump.

## Cost
One more step in such a rebuild. A dump from before the shard's first move still shows nothing, like any backup from then.

## Test
`TestAShardThatIsRebuiltFromItsSchemaKeepsItsMoves`, which failed without the fix.
