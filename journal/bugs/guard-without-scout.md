# guard-without-scout: Just after a pair loses its replica, a keeper that cannot fill may become the guard (open)

## Found by
`TestMissesGoOnAtOnceWhenTheOnlyReplicaIsLostWithNoCommitWaiting`, under `scripts/with-stalls`.

## How it showed
A synchronous pair had lost its replica, and all processes then stalled for about half a second. Misses were refused until 9 to 13 s after the loss, instead of for a second or two. No answer was wrong.

We froze twelve such clusters for 0.3 to 0.9 s about every 2.5 s, at a load average of about 100. Seven refused misses for over 6 s in a row.
Two narrower faults caused no refusal: a pause of 1.2 s of the keeper that read the primary (three clusters), and one of 0.8 s of the primary (six). So it seems to take a stall of both keepers at once.

## Cause
We had each keeper log its shares, stream and scout four times a second. One cluster's logs showed all of these steps. In four more we checked only that a keeper with no scout had both shares, and that the other closed its stream.

1. The replica dies. The keeper that streamed from it is left with no stream and no log.
2. The other keeper's stream from the primary stays open, but nothing more on it can be validated. That keeper opens a scout, takes both shares and fills by the scout's word ([P203](P203.md)).
3. The first keeper opens no scout. It has no log, and no node asks it to close a gap, so `reachedByNodes` gives it no place to start.
4. Nodes tell a keeper of its partner only while the partner's stream is proven. A scout does not count, so `PartnerWell` soon turns false, and with it both reasons to leave the shares alone (`idle` and `blind` in `stepShares`).
5. The stall ends the locks' terms. Both keepers try for them, and the one with no scout may win. It then has both shares and can fill nothing.
6. After `unvalidatedLimit`, 10 s, the other keeper closes its stream. The nodes now have a gap, the first keeper opens a scout too, and misses go on.

## Fix
None yet. A keeper with no place to start a scout could give up its shares while no replica receives the log, or take the place from the nodes' position.
Both change who guards or what a scout vouches for during failovers too, so they need the simulator's full search.

## Cost
Misses and strict reads of keys that are not in memory are refused for up to about 13 s after the replica's loss, if both keepers stall in that time. We did not try 0.5, which has the scout's fills too.

## Test
None fails by itself. The test above makes another try when a stall of the machine precedes a refusal.
