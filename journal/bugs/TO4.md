# TO4: A node that started after a database was replaced gave no `LOST`

## Found by
An independent tester (a model).

## How it showed
Another database of the same server took the shard's place, and every node said `LOST`. After the nodes had restarted one at a time, the same token read the older row.

## Cause
Both databases' runs have one name. Only a node that had seen the swap knew from which position that name meant the new one.

## Fix
A node works that position out from the runs that others tell it of.

## Cost
None.

## Test
The case "of that, by the word of others" of `TestTheFateOfAWritersToken` fails without the fix. The tester's script now gets `LOST` throughout.
