# S203: Multi-gets went to the origin while a node warmed

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `copies: 2`, one node's restart cost about 900 origin reads. It now costs 31, against 24 in the 5 s before it.

## Cause
A node holds a slot from when it begins to copy it. A multi-get took a key of such a slot for a miss, where a moment earlier it had asked a warm holder.

## Fix
A multi-get's miss is forwarded unless this node serves the slot.

## Cost
One more hop for those misses, during a hand-over.

## Test
`TestMGetForwardsAMissInASlotThatTheNodeDoesNotServeYet`, which failed without the fix.
