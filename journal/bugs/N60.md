# N60: a slow but steady reader was closed

## Found by
An independent tester (a model).

## How it showed
A client that took ten rows of 1 KB a second was reset after 121.

## Cause
TCP reopens its window only once much of the buffer is free, so the node saw no progress for 5 s.

## Fix
The node cannot tell such a client from a stalled one. So a RESP client gets 5 minutes, unless its rows are over 512 KiB. Memory does not depend on that timeout: the pool evicts when it must.

## Cost
A stalled client of small rows keeps its buffers for 5 minutes, or until another needs them. A reader of under about 1 KB a second may still be closed.

## Test
`TestASlowReaderOfSmallRowsGetsThemAll`, which fails with the old timeout.
