# L310: A shard that was checked under another routing counted as checked

## Found by
An independent tester (a model), on real processes.

## How it showed
A range's bound was raised, and the set-up failed on one shard. A row there read as absent.

## Cause
`freshet.confined()` speaks of the shard's own routing, and nodes took it for theirs.

## Fix
It counts only if the shard has the nodes' signature for the table, and their number of buckets.

## Cost
A new look-up's absences are refused until every shard has been set up for it.

## Test
`TestAShardThatWasCheckedUnderAnotherRoutingIsNotConfined`.
