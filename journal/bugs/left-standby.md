# left-standby: A server that its lone address has just left could be admitted

## Found by
The simulator: seed 375 of `TestRandomPromotionsBehindOneAddress` at bb063152, one of 500. At 6cb7b01c none of 1,500 seeds drew it, but the history below shows there too.

## How it showed
1. A shard has one `url`, which leads to A. A restarts as a standby, and the keepers connect to it.
2. B is promoted, and the address moves to B. A follows B.
3. Before the keepers' next dial, at most 0.4 s later, A is promoted as well.
4. The keepers see that on their old connections, name A and admit it. A acknowledges a write, though the address leads to B.

Played with step 3 coming 20 to 100 ms after step 2, that showed in 5 of 40 seeds at 6cb7b01c, and in 4 of 40 at bb063152.
With the judge told to go on past that write, 400 seeds gave no wrong row. In 14 of them, sessions got `LOST` for writes that the primary still had: 89 alarms in all.

## Cause
A naming at the named address needed a connection that was made since the last naming. The first answer of a restarted server counted as one, though it was then a standby's.

## Fix
One rule, `Leadership.AwaitsDial`, comes before every way to a naming: a new connection must have found that server *as a primary*. It covers a shard's only address, also with no believed record or after `freshet promoted`, and the named address among several.
The dial leaves with the first answer that shows the promotion, and its outcome has the record compared at once.

## Cost
A standby that is promoted under the keepers' connections at such an address waits for one login. While logins fail there, it is not named. A failover to another listed member waits for nothing.

## Test
`TestAServerThatItsAddressHasLeftIsNotAdmitted` allows no seed to show it, and `TestALoneStandbyThatIsPromotedIsNamedAfterADialThatLeavesAtOnce` has the steps. Both failed before.
