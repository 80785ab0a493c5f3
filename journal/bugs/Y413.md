# Y413: Queries of 64 shards outgrow nginx's buffer

## Found by
An independent tester (a model).

## How it showed
One request's response had 4,242 bytes of headers, of 4,096 allowed.

## Cause
[The position of a query](query-only-loss.md) takes 56 bytes for each shard, and the notes have cookies too.

## Fix
In a cookie of over 2 KB, a query's position is spelled as bytes, in 32 characters with its comma. Other positions and shorter cookies stay as def741c reads them.

## Cost
A process of def741c drops such a cookie, with any write's position in it.

## Test
`TestTheTokenOfQueriesOf64ShardsPassesAProxy`.
