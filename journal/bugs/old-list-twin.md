# old-list-twin: A keeper with an old list serves from an unadmitted twin (open)

Seed 17756271 of `TestRandomPromotions` fails alike at e8218b0 and abfb9ad. `TestSeedsOfOpenBugs` keeps it. The shard is asynchronous.

1. The primary, A, is taken off the list and put back. One keeper still has the list without it.
2. B is marked out and promoted. It is never admitted, so it takes no writes. That keeper has not had the mark either.
3. A restarts and promotes itself, with B's timeline and fork, and takes writes. C follows A.
4. The keeper takes C for B's follower, and gives proofs from B. A strict read misses A's write.

`Leadership.Unadmitted` exempts a closed primary whose history the keeper has adopted. Both members of the old list answer, so the proof needs no read of the record, which etcd had refused for the outdated settings.
A fix might give no proof from a closed, unnamed primary after such a refusal. It was not tried. We did not trace why the keeper kept its list for 1.6 s.
