# long-rounds: an overloaded node stopped its probes, and lost its connections again and again

## Found by
A run at the real size.

## How it showed
Thirteen nodes had the reads of twenty. After 30 s their keepers made 10 probes a second, and their peers timed out 2,791 times. Shards with both keepers among them stayed stale for a minute, to the end.

## Cause
This is inferred from the samples and the code, and was not reproduced. Probes and receipts wait on the node's loop, and so did the cache's Tick, which takes every shard's lock and looks at every read that is due.
A swamped loop lets its tasks go, but only for 250 ms after a round has ended. So in a round of a second they came back, and waited for the rest of it. Stale shards then made more reads wait, and the next Tick longer.

## Fix
The relief lasts for twice the long rounds' length too. A swamped loop runs Tick and the late flush on goroutines, and stays swamped while those are long. One Tick looks at about 512 reads of a shard.

## Cost
A loop may stay swamped, at twice the CPU time for its tasks, for up to 5 s longer.

## Test
`TestALoopStaysSwampedThroughRoundsThatOutlastItsRelief` and `TestALongJobKeepsALoopSwampedFromOutside`. No test shows the collapse itself.
