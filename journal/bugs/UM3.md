# UM3: keys stayed refused for minutes after their copies were truncated

## Found by
An independent tester (a model), who was asked to break the fixes of [TH7](TH7.md) and [UE1](UE1.md).

## How it showed
A shard had 500 copies of rows that their owner had just deleted. 60 s after a `TRUNCATE` there, 440 of the keys were still refused.

## Cause
A node looks for one held row a second. The promised 20 s came from the bound of 16 rows, which had been raised to 16,384.

## Fix
The change that held up to 16,384 rows for [TH7](TH7.md) was undone. A node holds 16 for each table and shard again.

## Cost
A busy move whose copy stalls meets TH7 again.

## Test
That mechanism is [deleted](../confined-rows.md). The history is now in `TestALateCopyOfDeletedRowsCausesNoRefusal`.
