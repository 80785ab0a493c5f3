# O903: A take after a seizure was taken for a repeat, and compared nothing

## Found by
An independent tester (a model), on real processes.

## How it showed
Shard 1 seized the bucket of shard 0, which was down. Shard 0 came back with a newer row, and the operator moved the bucket to shard 1, but missed that the copy had failed.
The take succeeded, and step 7 deleted the only copy of that row. The second release of a shard that was restored to before a move passed in the same way.

## Cause
`freshet.take` took a call for a repeat if the shard owned the bucket at an epoch above the release's. Each shard counts its own epochs, so a seizure or another release can give such a one.

## Fix
A call is a repeat only if the shard has taken those buckets with that very receipt. Any other compares the rows, and keeps the receipt if they are equal.
A shard that owns the buckets takes no mover's write, so the error has its own advice for that case. With `freshet.check_rows = off` nothing has changed.

## Cost
Each take reads the shard's receipts twice more. Once the new owner has been written to, two harmless calls now fail with FR001, and change nothing: a take after the `seize` that its own error named, and the repeat of a take from before set-up format 6.

## Test
`TestTheFirstTakeOfAReceiptComparesWhateverTheShardOwns`. `TestATakeThatIsRepeatedAfterWritesDoesNotAdviseToOverwriteThem` used to expect the bug in its last line.
