# left-address: A server that a lone `url` had left was admitted

## Found by
The simulator: seed 19100870 of `TestRandomPromotionsBehindOneAddress` at 983ee296.

## How it showed
1. The primary A restarted as a standby, and a keeper connected to it.
2. B was promoted and took the address. The other keeper named it.
3. A followed B, and was split off 0.2 s later. The first keeper named it, and it took a write beside B.

## Cause
Any promotion from the record's history was named. Nothing asked whether the address still led to the server that answered.

## Fix
At the named address, a connection that was made since the last naming must have led to that server.

## Cost
A server that is promoted under a connection from before that naming waits for the next dial: 0.4 s, or 2 s among several members.

## Test
`TestAServerThatTheAddressHasLeftIsNotNamedWhenItIsSplitOff` failed before.
