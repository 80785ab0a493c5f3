# Q208: A partition that came back was not read

## Found by
An independent tester (a model), on real processes.

## How it showed
With no event triggers, a partition was detached, loaded and attached, and `freshet.publish()` passed. Another shard's row read as absent. A partition of another cached table did the same.

## Cause
Only a missing trigger marked a partition as untested. A detached one keeps its trigger for `TRUNCATE`, and gets the rest back.

## Fix
A comment on `freshet_insert` has a hash of the row triggers. It goes with a detach, and no longer fits after `DISABLE TRIGGER`.

## Cost
The rows are read again after a dump or `pg_upgrade`.

## Test
`TestPublishReadsAPartitionThatKeptItsTruncateTrigger`. `TestAnUpgradeReadsOnlyPartitionsThatNoEventTriggerWatched` covers older set-ups.
