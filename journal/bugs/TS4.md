# TS4: The upgrade steps left out a refusal under the old set-up

## Found by
An independent tester (a model).

## How it showed
With c2c423e's set-up, a quorum shard refused misses and changed keys while the keepers could not reach a synchronous replica that had no slot.

## Cause
Since [TD9](TD9.md), a keeper must see how far that replica has confirmed. Only a slot or the new set-up shows that.

## Fix
The upgrade steps say so. The refusal is unchanged, and ends when the set-up is run.

## Cost
None.

## Test
None, since no code changed.
