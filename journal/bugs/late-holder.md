# late-holder: A node joined without the copies of a holder whose feed was late

## Found by
`TestANodeJoinsWithNoOriginRead`, once, on a crowded machine. The new node was ready with half of its entries, while a stream was late.
That run could not be repeated. The simulator shows the same with a late stream, in 6 of 200 seeds.

## Cause
A copy must be current as far as the start of the new node's feed. The node waited a fixed 0.3 s for the holders to get there, and dropped the copies of one that had not. No answer was wrong, but those keys were read from the origin again.

## Fix
It asks for the same part again while the copies are behind, for up to 10 s.

## Cost
Beside a shard whose feed is stuck, a node can take 10 s longer to be ready.

## Test
`TestANodeThatJoinsWhileDecodingIsLateGetsEveryCopy` failed before.
