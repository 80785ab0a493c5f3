# TI6: Session.Commit on a wrapped savepoint committed the outer transaction

## Found by
An independent tester (a model).

## How it showed
With `type Unit struct { parent *Unit; pgx.Tx }` around a savepoint, `Commit` returned nil, and the outer transaction stayed in the store after its `Rollback`.

## Cause
The search through wrappers followed the first field that was a transaction, here the parent. A search that found nothing counted as "outermost".

## Fix
The wrapper is asked, not searched: it passes `LargeObjects` on to the transaction that it stands for, and the result holds that transaction. Anything but an outermost one is refused.

## Cost
A wrapper that does not pass `LargeObjects` on is refused.

## Test
`TestCommitDoesWhatTxCommitDoes`, whose two cases with a wrapper failed before.
