# TO7: a template copy from before a move passed for the run that was confirmed

## Found by
An independent tester (a model).

## How it showed
A shard's database was replaced by a `TEMPLATE` copy from before a move. A node that started while the new shard was down served the moved bucket's old rows.

## Cause
Such a copy neither restarts the server nor writes `freshet.confirmed` anew, so the set-up's confirmation still counted. The run that etcd remembers matched too.

## Fix
A confirmation counts only if it is no older than the database's row in `pg_database`, which a copy or a rename writes. A remembered run also names the database.

## Cost
Any change to that row, such as a `GRANT` on the database, ends a confirmation as a restart does. A run that an earlier build stored matches none, until all shards have answered once.

## Test
`TestATemplateCopyFromBeforeAMoveIsNotTakenForTheSameRun`, with and without etcd.
