# Q204: Another table's writes emptied a partitioned table

## Found by
An independent tester (a model), on real processes.

## How it showed
Each insert into a newly published table with a `uuid` id dropped all of a partitioned table with a `bigint` id.

## Cause
An unknown relation with the key's column names may be a new partition. If its key could not be spelled, the stream gave the whole table up.

## Fix
Such a key shows that the guess is wrong, and no entry has it. It is passed over. To compare the other columns too was rejected, since a rename could then hide a true partition's write.

## Cost
None. A stranger's key that does fit still drops the entry of that key.

## Test
`TestAStrangersKeyDoesNotEmptyAPartitionedTable`.
