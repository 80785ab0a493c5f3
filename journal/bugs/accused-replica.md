# A healthy replica stays accused of lost log

**Open.** Reads are refused. No wrong answer was seen. It is a case of [twin-followers](twin-followers.md) in which the record never names the first twin.

## Found by
The simulator, at seed 2457 of the faults in `TestAShardRecoversFromFiveQuickPromotions`. That seed no longer shows the bug and must pass, while seed 598 of `TestRandomPromotions` is expected to fail. One node watches a shard of four members.

## Cause
Only the last two of the five promotions matter.

1. The primary A restarts as a standby. At 6.27 s B is promoted, while the node's messages to it take seconds.
2. A is promoted again, with B's timeline and fork. At 6.57 s the keeper takes it for that timeline's primary.
3. A is rewound to follow B. By 8.8 s the other two replicas show B's records.
4. B first answers at 9.06 s. `learnIncarnation` finds a new run on the same timeline that undoes A's, as a restore would. It has no position at which B resumed A's log.
5. So `checkReplicas` marks both replicas astray, since they may hold A's records. `reviewStray` clears that only after a restart of the replica or the primary.

The simulated operator rebuilds such a replica only if the record has named both twins. Here it names only B for that timeline, so the refusal stays.

## Why it is open
As in twin-followers, a replica that took one record from A and then turned to B would answer just the same. Even its log would be the same, so to clear the mark could give wrong rows.

Seed 19100718 of `TestRandomFaultsWithLookups` at 354abfa6 has the same twins. The named one was out of reach while etcd was restored to before its naming, and the other answered.
Seeds 21000478 (`TestRandomFaultsWithLookups/promotions` at e1e8f7cc) and 21000915 (`TestRandomPromotions` at 3fa094f6) end in the same refusal. Each has such twins around a restore of etcd, and was traced no further.
So does 21001764 (`TestRandomFaultsWhileCopiesChange` at 1a435312). It and 21000915 first fail at 5b93a942, which moves the timing of every seed. That this is all it does to them was not shown.

## The search for flaws
The seed fails alike before and after the [changes for the real size](../real-size.md).
At first every search went on past any seed that failed with this refusal, which could have hidden a new way to accuse a replica. Now [none does](lucky-flaw.md).

## One of CI's seeds
The fix of [H701](H701.md) changes what tokens hold, and with that the simulator's random draws. Seed 598 of `TestRandomPromotions` then met this refusal: two live twins with the interlock off answer a keeper in turn. No read was wrong.
Undoing that fix made the seed pass, but only hid this bug and brought back a silent loss. So the fix stays, and that seed is expected to fail, with this refusal alone. That is no fix.
