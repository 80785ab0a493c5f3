# other-stores-parts: A small store refuses a token of a large one

## Found by
A model, while it fixed the client.

## How it shows
A token has a part for each of 200 shards of one store. A store of one shard refuses its reads: it has too many "parts that do not merge". With 100 it serves them.

## Cause
`token.MaxParts` goes by the node's own shards, but `Layout.Shorten` counts every store's parts against it.

## Still open
No fix was tried. The limit bounds the parsing that a waiting read costs a shared thread, and other stores' parts cost as much. To leave them out of the count, a node must first set them aside while the read waits.

## Test
`TestASessionThatWroteAllOverALargeStoreCanReadASmallOne` is expected to fail. Its node is real, and it makes up the large store's token.
