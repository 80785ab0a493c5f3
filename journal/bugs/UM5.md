# UM5: copies of deleted rows kept an idle node busy

## Found by
An independent tester (a model), who was asked to break the fixes of [TH7](TH7.md) and [UE1](UE1.md).

## How it showed
15,000 rows of each of four tables were copied to another shard, and deleted on their owner. An idle node then used a whole core.

## Cause
From reading the code: ten times a second, the node sorted and routed every row that it held, and it never thinned out those that their owner had deleted.

## Fix
The change that held up to 16,384 rows for [TH7](TH7.md) was undone. A node holds 16 for each table and shard again.

## Cost
A busy move whose copy stalls meets TH7 again.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestALateCopyOfDeletedRowsCausesNoRefusal`.
