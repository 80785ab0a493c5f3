# stand-in-test: A test demanded that a fill outlive what could have been a rollback

## Found by
CI.

## How it showed
`TestAnotherNodeStandsInForKeepersThatLoseTheStore` failed in 36 of 77 runs on a busy machine: `trips:2` was no longer in memory. No answer was wrong.

## Cause
The test filled the row through a stand-in, and at once healed the keepers. A healed keeper's new connection to the primary begins a [lapse](../lapses.md), which drops the fills that the primary has not vouched for yet.
At that moment a node cannot tell a healed link from a primary that was rolled back, and without the drop the simulator finds a stale read.

## Fix
The test was wrong. It now waits for the event that makes a fill safe, two newer proofs on every node, and still demands that the row is kept. It fills another row at the old moment, and demands that this one stays right.
The manual had not named the drop, and `freshet explain` gave other reasons for it. Both now do.

Considered and not built: to put the drop off until another keeper's older connection has answered again. The doubted rows would be served meanwhile.

## Cost
None.

## Test
The same test. Side by side under `-race`, at about twice as much work as cores, the old form failed 3 runs of 40 and the new one none.
