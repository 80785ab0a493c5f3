# bench-any-failover: The bench excused a `LOST` after any shard's failover

## Found by
A review of the tests (by a model).

## How it showed
By reading. In an asynchronous run, one failover excused every later `LOST`, also on shards that had had none.

## Cause
The checker's record of a failover did not say whose it was.

## Fix
It names its shard, and explains only a `LOST` for a key there.

## Cost
None.

## Test
`TestOnlyWhatTheStoreLostIsExcused/LOST,_after_another_shard's`, which finds no violation without the fix.
