# key-types: keys were read by the types of whichever shard reported last

## Found by
A review (a model).

## How it showed
While one shard's key was `integer` and another's `bigint`, a large key was called invalid, or not, by the order of the reports. With `bigint` and `text`
under range routing, a key could go to the wrong shard and read as absent.

## Cause
A node kept one description of each table.

## Fix
It keeps each different one. A key is valid if any shard could hold it, and is not served if they would route it differently.

## Cost
Such a key is an error until the shards agree.

## Test
`TestAKeyThatOneShardCanHoldIsValidWhicheverReportedLast` and `TestAKeyThatShardsWouldRouteDifferentlyIsNotServed`. Both failed before the change.
