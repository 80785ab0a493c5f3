# guard-without-scout: Just after a pair loses its replica, a keeper that cannot fill may become the guard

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
A keeper with no log starts a scout from its own last positions: see [R902](R902.md). Giving up its shares instead was not tried.

## Cost
See there.

## Test
`TestMissesGoOnWhenAKeeperThatLostItsStreamTakesTheShares`, in the simulator, served none of 510 misses before, and 488 after. The frozen clusters were not run again.
