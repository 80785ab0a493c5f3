# early-row: A row was served before the synchronous replica had it

## Found by
The simulator: seed 17849954 of `TestOneSynchronousReplicaAmidOtherFaults` at abfb9ad.

## How it showed
The primary waited for replica A alone, and a commit reached only B. A, unheard for 2 s, answered and was then cut off. At the primary's next answer a fill from B was published.

## Cause
A had no receiver at two answers 2 s apart, so its name seemed borrowed, and that lifted the limits.

## Fix
That of [D201](D201.md).

## Cost
None besides.

## Test
`TestADoubtAboutTheQuorumLiftsNoLimit`, "the replica is heard only before and after its connection", replaces the seed. It failed before.
