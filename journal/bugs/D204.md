# D204: two keepers spent the whole limit behind one address

## Found by
The simulator, in seeds 18001757 and 18008399 of `TestRandomPromotionsBehindOneAddress`. An independent tester (a model) traced the second, and showed it on real processes.

## How it showed
A lone `url` moved to the standby, and one node's connections were reset. Around the promotion the two servers logged up to 509 keys in a second, at a limit of 400.

## Cause
A share is guarded by an advisory lock on the member, which here was two servers. Each keeper had both locks on its own.

## Fix
A lone member's lock counts only on a primary, and only of the history that a believed record names. The keeper also needs a sign that no other has taken its place:
a new connection that led there within 1 s, or else a read of the record within 0.4 s. A keeper that is new to a server or to a naming waits until both have run out for any other.

To go by new connections alone would stop the fills when a password has changed or connections are used up. To go by the record alone would make a healthy shard depend on etcd.

## Cost
On a lone member, fills begin 0.6 s later after the keeper or the server has started. They stop while both new connections and etcd fail, or under `interlock: off` while new connections do. A promoted server gets none until it is named or [takes writes](Z302.md).

## Test
`TestKeepersOnTwoServersBehindOneAddressNeverBothSpend` failed before. `TestALoneMembersFillsNeedEitherNewConnectionsOrEtcd` bounds the cost.
