# jobs-on-many-shards: jobs on several shards at once dropped whole tables (open)

## Found by
An independent tester (a model).

## How it showed
Jobs of 1.4 million rows ran on eight shards at once, and their tables were dropped. The manual says that this takes about ten million keys in a transaction.

## Cause
All of a node's shards share one `changes.Memory`. When their hashes reach 48 MiB together, `Set.addHashes` gives up those of whichever set grows next, and names its tables.

## Fix
None yet. A set that is short of memory should fold its hashes into a filter of a fixed size, and go on adding to that. It would name its tables only once that filter claims too many keys.

## Test
`TestJobsOnSeveralShardsAtOnceDropNoTable` is expected to fail.
