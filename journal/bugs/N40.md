# N40: a keeper without etcd imposed its old `tables` on the other nodes

## Found by
An independent tester (a model).

## How it showed
After a reload, nodes in touch with etcd served the old relation in 40 of 40 reads, or a removed column, and emptied the shard ten times a second.

## Cause
A node took the catalog from whichever keeper reported last. Nothing compared settings, and the cut-off node had no way to learn that its own were old.

## Fix
Every message carries a digest of its sender's settings and marks, and the count of decisions behind them. A node voids what comes under other settings, steers clients away
from the sender, and removes it. A node that hears of a decision which it lacks refuses all reads and feeds nobody until it has reached etcd.

That leaves a node which hears no other, but reaches the store and some clients. Refusing whenever etcd and any peer are both gone would break "reads go on while etcd is down".
So keepers post their counts on the members as shared advisory locks, and one that is out of touch with etcd reads them from `pg_locks`. A reload reports
success once every node has the change, or has had the time to stop.

Making the reload wait for absent nodes, as a change of members does, would not cover a node that has been removed and still runs.

## Cost
A node that misses any reload, mark or bypass refuses until it reaches etcd. A reload takes 4 s while one is out of touch. Each message has four more numbers. While etcd
is away, each keeper reads each member's `pg_locks` five times a second.

## Test
`TestANodeThatMissesAReloadServesNothingAndFeedsNoOther`. Before the change both variants got the old relation's rows after the reload had ended.
