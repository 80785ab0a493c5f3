# renamed-in-a-move: A renamed table took writes in a released bucket

## Found by
A model, by reading the set-up's SQL. The test then showed it.

## How it showed
Between a release and its take, a cached table was renamed on the old shard. A write to the released bucket was acknowledged there. The take succeeded, and the new owner lacked the row.
So it went after `SET SCHEMA`, a schema's rename, a swap, a detach, a new first column in the key, and in a new table that had no key yet.

## Cause
Tables are cached by name, and their buckets go by their key. A migration that changed either took the test of buckets away.

## Fix
On a shard that has closed or released a bucket, whatever loses that test gets a *bar*: a trigger that refuses writes to just those buckets. It goes when the table has the test again.

| Rejected | Why |
| --- | --- |
| Refuse the migration during a move | The old shard cannot tell when an empty bucket has been taken. Without event triggers, the migration may have committed. |
| Keep the table's triggers | PostgreSQL takes them from a detached partition. They would also stop it from being attached again, or retyped. |

## Cost
A barred table's writes are slower: a bulk insert took 64 µs a row, in one run on a busy machine. The rename or detach fails if the table has deferred checks pending, and says how to run them.
Without event triggers, a detached partition has [a latch](unseen-detach.md) until the migration's `freshet.publish()`.

## Test
`TestARenamedTableTakesNoWriteInAReleasedBucket`, `TestNoMigrationOpensABucketThatIsLeaving`, `TestATableThatHasNoKeyYetTakesNoWriteInAReleasedBucket` and `TestRandomMigrations` fail without the fix.
`TestNoChangeOfTheFileAfterAReleaseLetsAWrongCopyPass` tries other `columns` and tables between a release and its take, and found no bug.
