# C214: A query showed a commit that Freshet then withheld

## Found by
An independent tester (a model).

## How it showed
The synchronous replica was paused. An unlisted replica showed a session the waiting commit, and Freshet then gave it the row from before.

## Cause
After a query, a session's reads wait for all that is acknowledged. A replica can show more.

## Fix
Before a session moves from a replica to Freshet, each primary with a quorum must say that this holds its log. The client does not know a key's shard, so all are asked. Until they have, the session stays on its query, and nothing is refused.

## Cost
A round trip to those primaries at each such move, which concurrent reads share. [N402](N402.md) has what happens while one is down.

## Test
`TestASessionStaysOnItsQueryWhileThatShowsWhatTheQuorumLacks`.
