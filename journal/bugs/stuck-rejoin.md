# stuck-rejoin: the nodes of a zone that came back stayed joining

## Found by
A run at the real size.

## How it showed
Seven nodes of twenty took no reads for the 90 s that were left of the run, though they had more entries than the others. Those others collapsed under their share.

## Cause
A returning node was warm once it had seven eighths of a sample of copies, or had copied all. It samples each slot's first home, and since fills are narrowed, a home has many rows that no other node has.
On full links it then copied 2,000 to 8,000 rows a second, of 2 million.

## Fix
A node that was warm when it was removed, and has gained no slot, is warm again once seven eighths of its shards are fresh and have lost no entries. It asks nobody.
For any other node, a hinted row counts in the sample, and half suffices while replies take 100 ms.

## Cost
Such a node takes reads while it lacks the rows that were filled in its absence. It asks their homes for them.

## Test
`TestANodeThatWasAwayNeedsNoCopyToBeWarmUnlessItDroppedItsEntries`, `TestANodeThatWasAwayIsWarmThoughItLacksTheRowsThatWereReadOnce` and `TestHalfOfItsCopiesWillDoWhenTheRestWouldTakeMinutes`.
