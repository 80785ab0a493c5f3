# proofless-guard: A keeper with no proof kept its share, and half of the misses were refused

## Found by
The simulator: seed 81178744 of `TestRandomFaults` with tickets, at 811cf404.

## How it showed
After several promotions, one keeper took a replica for [astray](twin-followers.md), and so had no proofs. The other had them. Nodes went on sending wants to both, and those at the first ran out of time for as long as that lasted.

## Cause
A keeper without proofs gave up its share only for one reason: that it could not reach a primary which the other did.

## Fix
It does so for any reason, once it has had none for 1.9 s while nodes say that the other has. With the rule switched on at the end of that seed's faults, the seed recovers.

## Cost
If it proves again, it gets its share back by the usual offer, which leaves half of the limit unspent for about half a second.

## Test
`TestAKeeperWithNoProofLeavesItsShareToAPartnerThatHasOne` failed before.
