# twins-witness: A twin's follower vouched for the other twin's log

## Found by
The simulator: seed 21000485 of `TestRandomFaultsWithLookups/endurance` at e1e8f7cc.

## How it showed
On a quorum shard without the interlock, a row was served 2.08 s after a newer one had been acknowledged.

1. A crashes. B is promoted out of the keepers' reach, and C follows it. The two acknowledge a write.
2. A is promoted again, with B's timeline and fork, and is named. It logs as much as B has.
3. A and C give a proof. A scout reads A's log as far as that, and finds no change to the key.

## Cause
C's stream and fills were held back, since it was not verified. Its position still counted towards a quorum's proof, as a place in A's log.

## Fix
A replica past the fork is no witness while it is not verified, the primary shows no connection of its own, and a member that is not heard may be a twin.
Closing the scout instead would have left A's own stream, which C's position can release. The first version did not ask for a primary, and stopped proofs once a dead one was marked out.

## Cost
After a failover, a proof can wait for one more answer of the new primary.

## Test
`TestAScoutOnATwinVouchesForNoKeyThatTheOtherHasChanged` and `TestAReplicaThatMayFollowASilentTwinIsNoWitnessForThePrimary` failed before.
