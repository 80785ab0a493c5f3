# closed-unsaid: Status said that all was well while a move's close stopped writes

## Found by
A model, on real processes, by stopping reads and writes in ten ways and reading `freshet status` after each.

## How it showed
After `freshet.close`, writes to the bucket failed, and status showed a fresh shard with no finding. Only `freshet doctor` told of it.
Two other texts were wrong: a restart that awaited its admission was called a promotion, and a server that refused the nodes a right was only to be repaired or replaced.

## Cause
No node read which buckets are closed.

## Fix
Probes count them whenever they read the admission, so at least every 5 s. The keeper reports that as it does a held admission, so the alert for that fires after two minutes.

## Cost
Status can show a shard as degraded during a move's close, and for 5 s after a `reopen`.

## Test
`TestStatusTellsOfBucketsThatAMoveHasLeftClosed` failed before.
