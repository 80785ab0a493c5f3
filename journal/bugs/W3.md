# W3: A lone `url` moved to a promoted standby, and the old primary went on proving freshness

## Found by
A review (a model).

## How it showed
Strict reads were stale 30 s after the move, with a false `LOST`.

## Cause
Old connections still reached the old primary, and nothing looked at where a new one led.

## Fix
Work after c2c423e dials the address every 0.4 s and for each strict read, and a proof is no newer than the last dial allows. The script holds, with no wrong read at any time.

## Cost
A connection every 0.4 s, and one for each batch of strict reads.

## Test
`TestALoneAddressIsFollowedToAPromotedStandby`, `TestALoneMembersProofIsNoNewerThanItsLastDialAllows`, and a history in `TestLosses` that fails with the flaw `dial`.
