# R801: A new keeper doubts a quorum whose replicas are cut off (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
The replicas' connections were reset, and the primary did not notice. One commit waited for them, a keeper's node was stopped, and sessions read. The primary crashed, and a replica was promoted. Most sessions got `LOST`, though no acknowledged write was lost. With no change of keepers it held.

## Cause
The new keeper never saw the lingering WAL senders alive, and takes them for borrowed names. `borrowersIdle` excuses those only if they have stalled since the answer before, and a first answer has none before it. So `learnQuorum` ends the quorum's word up to the primary's position, which is past the fork, and nothing takes that back.

## Fix
None yet. `Unquorate` should end at what the doubtful connections have acknowledged, not at all that the primary holds, where borrowed names were the only doubt. That bears on which losses are reported, so it needs the simulator's search.

## Test
`TestANewKeeperLeavesAFailoverExcusedBesideConnectionsThatLinger` is expected to fail. Without the two connections it does not show the bug.
