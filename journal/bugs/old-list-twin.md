# old-list-twin: A keeper with an old list serves from an unadmitted twin

The simulator found it. Seed 17756271 of `TestRandomPromotions` failed alike at e8218b0 and abfb9ad. An independent tester (a model) then showed it on real processes, as D212. The shard is asynchronous.

1. The primary, A, is taken off the list and put back. One keeper still has the list without it.
2. B is marked out and promoted. It is never admitted, so it takes no writes. That keeper has not had the mark either.
3. A restarts and promotes itself, with B's timeline and fork, and takes writes. C follows A.
4. The keeper takes C for B's follower, and gives proofs from B. A strict read misses A's write.

## Cause
`Leadership.Unadmitted` exempted a closed primary whose history a replica had shown. Both members of the old list answered, so the proof needed no read of the record.
The keeper had that list because the second of a shard's keepers waits 3 s for its restart.

## Fix
The exemption is gone. A server that awaits its admission gives no proof or fill until the record names it, and neither do replicas that have its history.

## Cost
A quorum shard has no new proof from a promotion until its naming. That is one write to etcd, or as long as etcd is down. Writes are held for that time anyway.

## Test
`TestAnUnadmittedServerProvesNothingThoughAReplicaHasItsHistory` failed before.
