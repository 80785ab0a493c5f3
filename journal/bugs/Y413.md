# Y413: Queries of 64 shards outgrow nginx's buffer

## Found by
An independent tester (a model).

## How it showed
One request's response had 4,242 bytes of headers, of 4,096 allowed.

## Cause
[The position of a query](query-only-loss.md) takes 56 bytes for each shard, and the notes have cookies too.

## Fix
Long cookies are [compressed](N506.md). A first fix spelled only queries' positions as bytes, which did nothing for writes and reads.

## Cost
As for N506.

## Test
`TestTheTokenOfQueriesOf64ShardsPassesAProxy`.
