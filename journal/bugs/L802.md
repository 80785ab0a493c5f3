# L802: beside a large open job, ordinary commits dropped rows that nobody wrote (open)

## Found by
An independent tester (a model).

## How it showed
A job's open transaction had inserted 6.5 million rows. Another writer committed 100 batches of 100 rows a second. Rows of a third table, which were never written, then missed 500 times a second.

## Cause
Once a node's open transactions hold 24 MiB (`memoryForKeys`), `changes.Set.Add` keeps only hashes for every set over 64 KiB, and not only for the one that took the memory. Its commit is a filter, which claims about one key in 2,000 of all the shard's tables, and the sweep removes those.

## Fix
None yet. Count hashes apart from keys, so that a job which is down to hashes leaves the keys' memory to others. A filter should also name its tables.

## Test
`TestABatchBesideALargeOpenJobNamesItsKeys` is expected to fail.
