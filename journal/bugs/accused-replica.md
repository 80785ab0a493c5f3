# A healthy replica stays accused of lost log

**Open.** Reads are refused. No wrong answer was seen.

The simulator found it, at seed 2457 of the faults in `TestAShardRecoversFromFiveQuickPromotions`. One node watches a shard of four members. Within 4.4 s it has three failovers,
two more promotions stray, and etcd is restored to an old record. Ten seconds after the faults end, the primary and the accused replica are at the same position of the same timeline.
Yet the node says that the replica "has log that the primary has lost", and has no proofs.

We have not found the cause. The seed fails alike before and after the [changes for the real size](../real-size.md). Those only moved the first seed that shows the flaw `CatchUp` past this one.
The search for a flaw now goes on past a seed that fails in this one way with the rule in place.
