# TI7: Clients that stalled in small requests shut out large replies

## Found by
An independent tester (a model).

## How it showed
738 connections each sent 60 kB of a request and stopped. A cached row of 1 MB then got `TRYAGAIN` for as long as they stayed.

## Cause
Only a connection that held over 64 KiB could be evicted for a refused reply, and an unfinished request had no deadline.

## Fix
A connection that holds over 1,258 bytes, is not held up by the node or by its output, and has finished no request for 1 s, is evicted too when a reply is refused. After 6 s it also gives way to a pipeline's reading ahead.
10,000 smaller holders together have a quarter of the pool.

## Cost
While the pool is short, a client that takes over a second to send one request can be closed.

## Test
`TestSmallStalledRequestsGiveWayToALargeReply` and `TestStalledRequestsGiveWayToReadingAhead`.
