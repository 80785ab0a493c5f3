# S205: A busy client sent half of its reads out of its zone

## Found by
An independent tester (a model).

## How it showed
At 70,000 reads a second with 5% of misses, while its zone's node was nearly idle.

## Cause
Such a client divides its keys among its first few holders, and took them whatever their zone.

## Fix
It divides them only among nodes as near as its first. Nor does a lighter load alone take a read to another zone.

## Cost
One client's misses now stay with its zone's nodes.

## Test
`TestABusyClientDividesItsKeysOnlyWithinItsZone`.
