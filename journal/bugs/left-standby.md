# left-standby: A server that its lone address has just left can be admitted (open)

## Found by
The simulator: seed 375 of `TestRandomPromotionsBehindOneAddress` at bb063152, one of 500. At 6cb7b01c none of 1,500 seeds drew it, but the history below shows there too.

## How it showed
1. A shard has one `url`, which leads to A. A restarts as a standby, and the keepers connect to it.
2. B is promoted, and the address moves to B. A follows B.
3. Before the keepers' next dial, at most 0.4 s later, A is promoted as well.
4. The keepers see that on their old connections, name A and admit it. A acknowledges a write, though the address leads to B.

Played with step 3 coming 20 to 100 ms after step 2, that shows in 5 of 40 seeds at 6cb7b01c, and in 4 of 40 at bb063152. The run ends at that write, so what reads get afterwards was not traced.

## Cause
`namer.succeeds` asks for a dial that has reached the server since the last naming. It does not ask for one since the promotion.

## What was tried
No change. A lone member could be named only after a dial that left once its promotion had been seen. That dial would have to be sent at once, or each such promotion would wait up to 0.4 s longer.

## Test
`TestAServerThatItsAddressHasLeftIsNotAdmitted` counts the seeds that show it.
