# R902: After a pair had lost its replica, a scout's restart refused all misses (open if the probe reconnects too)

## Found by
An independent tester (a model), on real processes.

## How it showed
Misses of unchanged keys went on, as [P203](P203.md) intends, until a scout reconnected. Then none was answered.

## Cause
Fills need a scout from what their own keeper has seen a replica hold and the primary show. A keeper whose stream had closed started its next scout at the nodes' position, which the other keeper had taken further.
If the other keeper still fed the nodes, they named no position, and no scout started at all. That was [guard-without-scout](guard-without-scout.md).

The tester also noticed that such a scout's pause after a failure only ever grew. In a long outage, each lost connection then cost up to a minute of reads.

## Fix
A keeper with no log starts a scout on the primary from its own last restart point and positions, unless the nodes' is earlier (`Reader.aheadStart`). That needs the same incarnation, and the same evidence that the primary's log continues from there.
What a scout's word counts for has not changed.

The pause ends once a scout has been caught up for a second.

## Cost
Both keepers may now run a scout where one did. A key that changed between the two keepers' positions is refused by the one that saw less.

## What is left
If the probe's own connection to the primary is new since the replica's loss, nothing shows that the primary's log continues the stream's, and no scout starts there. All reads are then refused until a replica is back. `TestMissesGoOnAfterTheConnectionsToAPrimaryWithoutItsReplicaBreak` is expected to fail.

No fix was tried. That rule keeps scouts off a primary whose machine was rolled back, so it cannot just go. A survey that finds the nodes' landmark in the primary's log could stand in for it.

## Test
`TestMissesGoOnAfterAKeeperThatSawLessOfTheReplicasRestartsItsScout` served 8 of 510 misses before, and 414 after. `TestScoutsThatHaveWorkedForLongAreReplacedAtOnce` covers the pause.
