# J206: A roll replaced every pod, though none could log in

## Found by
An independent tester (a model).

## How it showed
With a wrong authority, a wrong password for the primary alone, or one in each `fill_url`, all new nodes turned ready.

## Cause
Only two SQLSTATEs counted as a refusal, one member's consent was enough, and `fill_url` was never tried.

## Fix
Both URLs of every member in service are tried, and any refusal counts, as does a rejected certificate or a missing database. Whatever else keeps a node from all members holds it back for as long as others serve the shard.

## Cost
A new node is ready up to 1 s later while a member is frozen. A member that refuses the login must be mended or marked out before nodes can join.

## Test
`TestANodeThatCouldNotTakeOverFromTheOthersIsNotReady`.
