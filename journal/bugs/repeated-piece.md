# repeated-piece: A node that changes streams can ask for a piece of the feed again (open)

## Found by
The simulator: seed 11 of `TestASlowNetworkIsNotSentAFeedTwice/healthy`.

## How it showed
One keeper sent 16 commits to a node twice, of 5,301 that were sent in all. No answer was wrong.

## Cause
At a change of streams, both must agree on the last commit before the joint (`follow/joint.go`). The piece began one commit before the node's position, and had none up to there in the node's slots.
The node knew no stamp for where the piece began. With nothing to compare, it asked for the piece again from its own position.

## What was tried
No change. To take the piece unchecked could join two logs. To send the stamps of other slots' commits with each piece would cost more than the repeat.

A second cause was ours, and is fixed. When the keepers' pieces took turns, one that only repeated the node's last commit made it forget the stamp at which the other stream stood.
In seeds 61 to 180 of that test, nodes asked again at a joint 69 times before the fix and 5 times after. One seed failed before, and none after. The 5 were not traced.

## Test
`TestStreamsThatTakeTurns` fails without that fix.
`TestAChangeOfStreamsAsksForNoPieceAgain` allows it in one of eight seeds. None of seeds 1 to 60 shows it today.
