# N52: a pipeline of 10,000 commands with tokens was reset

## Found by
An independent tester (a model).

## How it showed
5.3 MB of requests, sent before any reply was read, got no row.

## Cause
A connection whose replies were blocked read no more, while the client was still writing.

## Fix
After 50 ms of that, up to 16 MiB of requests are put aside, charged to the pool. A backlog was also charged only for what was left of it, and not for its whole buffer.
Outside Linux, the goroutine that reads no longer writes.

## Cost
Outside Linux each request passes between two goroutines. All connections together put aside 24 MiB, so that replies keep half of the pool. A client that sends more than fits is closed after 30 s, not 5.

## Test
`TestTheLongestPipelineMayBeSentBeforeAnyReplyIsRead` and `TestReadingAheadIsBounded`. The first fails without reading ahead.
