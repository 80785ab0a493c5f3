# E304: Scouts' reports hung a node for every shard

## Found by
An independent tester (a model), on real processes.

## How it showed
Two shards each took 800,000 rows while their decoding was 5 s late. A node of two cores then gave no hit of a third, idle shard for 4 to 11 s, and peers' connections were reset.

## Cause
- Every poll asked for the scout's keys from the node's position. A node that was slow to take 4 MB was sent them again ten times a second.
- Those pieces counted against the peers' queue, though the keeper's log holds them anyway. An overflow hangs up a connection that all shards share.
- The node copied each key into a `sync.Map`, with several allocations, on the loop that serves clients.

## Fix
A node has one request for a piece out with each keeper. The answer to any later poll shows that it was lost, so there is no timer and no new field.
Pieces are cut at 1 MB, at a commit's end, and the node asks for the rest at once. They are decoded in place, and the node keeps only a hash of each key. It forgets a bounded number with each piece.

The tester's script, once each: 14 failed reads, 5 resets and 36 s of CPU before, and none, none and 17 s after.

A Bloom filter for each large commit was considered. Their false claims add up, and each hit would look at them all.

## Cost
A hit by a scout's word takes a read lock, which is held for at most 256 keys. A scout's horizon is renewed once in a round trip, if that is longer than a poll's interval.

## Test
`TestANodeAsksForOnePieceOfAScoutsAtATime` and `TestAScoutsKeysGiveTheCollectorNoWork` fail without the fix.
