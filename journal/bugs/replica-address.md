# replica-address: a replica's address that moved to another server was not followed

## Found by
A review (a model).

## How it showed
With the address moved, no probe ever reached the new server. Its promotion would have gone unseen, though its URL was listed.

## Cause
Only a primary's address was dialled again, and old connections outlive a move.

## Fix
Every member in service is dialled every 2 s, and the probe goes over to whichever server answers.

## Cost
A login on each member every 2 s for each keeper. It was one on the primary every 5 s.

## Test
`TestAReplicasAddressIsFollowedToAnotherServer`. Before the change no probe came within a minute.
