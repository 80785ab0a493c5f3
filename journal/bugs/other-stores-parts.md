# other-stores-parts: A small store refuses a token of a large one

## Found by
A model, while it fixed the client.

## How it shows
A token has a part for each of 200 shards of one store. A store of one shard refuses its reads: it has too many "parts that do not merge". With 100 it serves them.

## Cause
`token.MaxParts` goes by the node's own shards, but `Layout.Shorten` counts every store's parts against it.

## Fix
Only the node's own store's parts count. The limit bounds the parsing that a waiting read costs a shared thread. But a part that names another store is long, so under a thousand fit in a token, fewer than a store of 64 shards allows of its own.

## Cost
A small store's waiting read can cost as much as a large one's.

## Test
`TestASessionThatWroteAllOverALargeStoreCanReadASmallOne`. Its node is real, and it makes up the large store's token.
