# R802: With an uncached column, a token lasts for 10 moves, not 15 (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
A session wrote with a ticket, and stayed idle while its bucket moved back and forth between two shards. It got `LOST` from the 11th move on. With all columns cached, that came at the 16th.

## Cause
With an uncached column, `freshet.release` keeps two receipts: one for all columns, and one for the cached ones. So each round trip takes three of a shard's 16 places for the bucket, and `leftBehind` finds the book full sooner.

## Fix
None yet. `release` should keep only the receipt that it gives out. A later call that asks for the other already records a receipt that is missing, and waits for the replicas to have it, so that call would take one more try.

## Test
`TestReceiptsLeadBackThroughFifteenMovesOfATableWithAnUncachedColumn` is expected to fail.
