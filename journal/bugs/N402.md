# N402: One dead primary sent every shard's reads to the query

## Found by
An independent tester (a model).

## How it showed
At a share of 0.95, all 2,000 reads of a healthy shard ran the query while another shard's primary was down.

## Cause
[C214](C214.md)'s fix kept a session on its query unless every primary answered, and set those queries no limit.

## Fix
`rollout` now reads the routing and each shard's buckets from the set-up, so only the key's own primary must answer. The session's note of a replica stays until all have.
A primary that has said it has no quorum need not answer. A read that is still held counts against `Options.Fallbacks`.

## Cost
Past that limit, such a read is refused. Each process reads each shard's routes every 10 s.

## Test
`TestOneSilentPrimarySendsNoOtherShardsReadsToTheQuery`.
