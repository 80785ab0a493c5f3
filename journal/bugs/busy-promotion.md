# busy-promotion: A keeper closed the one stream that outlives a failover

## Found by
The logs of a run at the real size. Several keepers closed a stream about a second after its source was promoted, and those shards were refused for a second or two, though their writes had resumed.

## How it showed
1. A keeper streams from replica A, which is promoted. A is busy with its checkpoint and with writers that log in.
2. Replica B follows A, and answers a probe first. So the keeper adopts the new timeline.
3. A answers as a primary that is not yet admitted, and the keeper closes its stream.

The simulator showed it in 7 promotions of 100 with A up to 100 ms away, and in 25 with 300 ms. The logs did not say why a stream was closed, so its part in that run is inferred. They do now.

## Cause
A source was excused while its history descended from the keeper's, but not once the two were equal.

## Fix
It is excused then too, while it is unadmitted and no other member is the primary. Its commits still wait for its naming.

## Test
`TestAStreamOutlivesThePromotionOfASourceThatAnswersLate`.
