# Y413: Queries of 64 shards outgrow nginx's buffer (open)

## Found by
An independent tester (a model).

## How it showed
One request's response had 4,242 bytes of headers, of 4,096 allowed.

## Cause
[The position of a query](query-only-loss.md) takes 56 bytes for each shard, and the notes have cookies too.

## Fix
None was tried. It needs a shorter spelling of parts.

## Cost
None.

## Test
`TestTheTokenOfQueriesOf64ShardsPassesAProxy` is expected to fail.
