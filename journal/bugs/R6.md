# R6: a large column that is not cached, or a keeper's restart during late decoding, emptied the shard

## Found by
An independent tester (a model).

## How it showed
Each update beside a 5 MB column emptied the shard. So did restarting a keeper while scouts covered for the streams.

## Cause
The stream gave up on a message that was too long to hold. A new stream started past the nodes' position, and nothing could close that gap.

## Fix
A long message is read as it arrives, without its long values. A scout reads the keys of a gap. Both came with 8e69c2d.

## Cost
Closing a gap needs scouts to be allowed, and the log to be there still.

## Test
`TestALargeColumnThatIsNotCachedEmptiesNoShard` and `TestAKeeperRestartsWhileScoutsCoverLateDecoding` fail on c2c423e's program.
