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

## Seen since
The tester's script failed once with a load average of 130. We counted why reads left, in one run each on four processors. Alone, 1% did. Beside six busy loops 32% did, where the script allows 33%.
Of those, 53% left a node that was silent or shunned, 24% a full window, 14% were hedges, and 10% left a slow connection. None was divided by key.
A node that waits for a processor uses little of one, so the script takes it to have room. Nothing was changed.

At d043d1c0, with a load average of about 200 on 32 cores, 15%, 51%, 54% and 56% left, and with release 0.5 61%, 46% and 52%. With the script's processes at real-time priority under the same load, 33% and 0% did.
At b76e2b2a, 82% left at a load average of about 100, and 1%, 1% and 0% at 9 to 16.
