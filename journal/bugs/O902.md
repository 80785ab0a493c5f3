# O902: a move after a restore hid the loss

## Found by
An independent tester (a model).

## How it showed
A bucket moved from shard 0 to shard 1, where two sessions wrote to it, with tokens that name no key. Both shards were restored to before the move while no node ran. After another bucket had moved to shard 1, the sessions got the older rows with no `LOST`.

## Cause
For a bucket that seems never to have moved, a lost part of another shard counted only if its epoch was above that shard's. Any later move brings the epoch back up.

## Fix
A part that is known to be lost, and was made after any move on its shard, may be of any bucket. That was already the rule for buckets that have moved.
A part that is only in doubt still goes by the epoch, or one silent shard would hold up its writers' reads on all the others.

**Still open.** That passed its unit test, but the tester's script still shows the bug. A part is called lost only once its shard has been heard after the read's arrival, so nearly every read meets it in doubt.
The fix left to try: a read also waits for a doubted part of a shard that has been heard lately. A silent shard then holds up nobody for long. That needs the simulator first.

## Cost
On a shard that has taken part in a move, the report of a real loss can come at a read of another shard's key.

## Test
`TestALostLogThatHadAMoveMayHaveHadABucketThatSeemsNeverToHaveMoved`.
`TestAReadWaitsForTheVerdictOnALogThatHadAMove` is expected to fail.
