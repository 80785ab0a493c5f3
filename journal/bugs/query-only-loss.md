# query-only-loss: A write that a session saw only through its query was lost with no report

## Found by
A model, while it fixed [C204](C204.md).

## How it showed
A session's query showed another's write, an asynchronous failover discarded it, and the next query gave the older row.

## Cause
A query gives no position, so the token had nothing to hold against the new primary.

## Fix
After each query, the primary of the key's shard gives its flush position, and the token keeps that. Nodes judge it like a position of their own, so a read by any client reports its loss.
It names its database, by which `rollout` tells it from what the session saw in Freshet. Otherwise each query would move its session to Freshet or to the primary.
If the primary's run changed during the query, that runs again. If the primary is silent, a strict read stands in for it.

We had rejected this because the client did not know a key's shard, which [N402](N402.md) needed too. To follow every query with a strict read would send Freshet all reads at any share.

## Cost
A round trip to one primary after each query of a session, which concurrent reads share, and a part for each shard that it has lately queried. Like a writer's, that may point past what the session saw.
Above a share of 0, a replica's answer is refused while neither its primary nor a node answers. At 0 it is given, with no position.

## Test
`TestASessionThatSawALostWriteOnlyByItsQueryIsTold`.
