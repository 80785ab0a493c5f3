# early-scan: `take` vouched for a copy that had changed since it was read

## Found by
An independent tester (a model), as a lead. A second one showed it on running nodes, as TJ12: a move was called off, and its copy deleted, after `prepare_take`. With that call left out, the take in its script fails with FR001.

## How it showed
A row was deleted on the new shard between `freshet.prepare_take` and `freshet.take`. The take passed, and the row read as absent.
A take at repeatable read or serializable passed in the same way, if the change came after its transaction's first query.

## Cause
The take compared the receipt with an earlier reading of the copy: one that the session had saved, or the transaction's snapshot.

## Fix
The take always reads the rows itself, and only at read committed. `prepare_take`, which was never released, is gone.
Nothing cheaper shows that the rows are unchanged: the tables have writes to other buckets meanwhile, and row locks would not stop an insert.

## Cost
Reads of the moving buckets wait, or are refused, for the take's scan too. [moves.md](../moves.md) has its cost for a row.

## Test
`TestATakeSeesEveryChangeToTheCopyBeforeIt`. Without the fix, the takes at both higher levels passed.
