# two-stale-seeds: Two stale reads in the simulator, neither a bug of the product

A search of about 170,000 seeds found both at 6f4d85c7, just after the fix of [woken-primary](woken-primary.md). That fix was suspected, and has no part in either.

## Seed 20004617 of `TestCutsThatConnectionsOutliveAmongRandomFaults`
The model's transaction ids wrapped round to 0, which PostgreSQL never gives out. A sample's oldest writer of 0 means none, so a waiting commit seemed to show, and the fix of [P203](P203.md) let a fill go by that.
The model now skips 0. With only that change, the seed passes at 6f4d85c7.

## Seed 20004518 of `TestRandomFaultsWithLookups/random`
It fails alike with audits off.

1. C is promoted and named, while A runs on.
2. The only node is killed. etcd is restored to before the naming, and C is taken off the list.
3. The node starts, doubts the record, and hears A, which is the only member in service. It serves A.

The manual assumes that with no trusted record, the configuration leads to the primary. A member that was marked out did show a later timeline, so a keeper could have refused. That was not built, and the simulator was not changed to avoid the history.
