# N708: A query of a key that nodes do not serve hid a loss

## Found by
An independent tester (a model).

## How it showed
After an asynchronous failover, a session queried a UUID in capitals. A row that it had seen before then went back, with no `ErrWriteLost`.

## Cause
Nodes give no verdict with such a key, so the query's answer stood. Its witness then replaced the one that was in doubt.

## Fix
While a doubt remains, such a query changes no witness. To add its own beside the old one would not do, since those of one run merge.

## Cost
That query leaves no position. Nothing is promised of its key.

## Test
`TestAKeyThatNodesDoNotServeTakesNoDoubtfulWitnessAway` fails without the fix.
