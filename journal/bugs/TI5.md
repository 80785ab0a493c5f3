# TI5: A lone pipeline of multi-gets was refused on an idle cluster

## Found by
An independent tester (a model).

## How it showed
On four nodes, up to 444 of 10,000 pipelined multi-gets of cached rows got `TRYAGAIN`.

## Cause
A pipeline paused at fixed counts, which were beyond its shares of the two pools. A forwarded command costs 8 KiB, so about 1,900 took half of the pool for waits. Held replies and expected rows could together pass half of the other.

## Fix
`mustCollectFirst` pauses on the real shares: once a connection's waits are half of what their pool has free, or its held and expected replies a third.

## Cost
A lone pipeline pauses at 12 MiB of replies behind a waiting read, not 16, and at about 1,200 forwarded commands. Rows that are much larger than the connection's latest can still be refused.

## Test
`TestALonePipelineOfForwardedReadsIsSlowedAndNotRefused`.
