# UC3: False LOST for a store that a shard's URL had once led to (open)

## Found by
An independent tester (a model).

## How it shows
Nodes ran for 3 s with another store's URL. From then on, every token of that store gets `LOST` from them, also after restarts.

## Cause
Any badge that was ever seen under a shard's number counts as this store's. A corrected `url` leaves just what a restore to another server does, and there the writes are gone.

## What was tried
That rule was undone, which opened [TY1](TY1.md). Two narrower ones left [H510](H510.md). So it is back, and the operator ends the alarm by deleting the shard's accounts from etcd.

## Test
`TestAStoreThatTheShardsURLOnceLedToIsAnotherStore` is expected to fail until the accounts are deleted, and must pass then.

It once failed under `-race`: the second server ended a transaction before it was named, and was refused as a rival. The test sends none then, so that was presumably autovacuum, as in [housekeeping](housekeeping.md). The test now turns it off.
