# U1: No LOST when Patroni undid a quorum's failover

## Found by
The simulator, and then an independent tester (a model) with real Patroni.

## How it showed
20 sessions whose writes the abandoned primary had acknowledged got the surviving row.

## Cause
Under a quorum, only a position on the present timeline could be lost.

## Fix
A position is excused only if the present history descends from its run's. What is left of each run is now worked out afresh from the history, so the old primary's own
writes count again when it is back, even after a restart. `LOST` waits for a proof that is newer than the read.

The tester's script failed once by itself: Patroni demoted the old primary when it woke, so the failover was never undone. It held when run again.

## Cost
`LOST` comes up to one round of polls later, and not at all while the shard has no proof: the read is refused instead.

## Test
The simulator's "a failover is undone in favour of the old primary" fails with the flaw `undone`. `TestTheFateOfAWritersToken` has the old primary's cases.
