# N607: Under `rollout`, a session's row was absent just after a move

## Found by
An independent tester (a model).

## How it showed
A bucket moved, and the application's query followed it to a replica that replayed 1.5 s late. That had no such row yet.

## Cause
A take waits for standbys to flush the copy, and not to replay it. `NeedsPrimary` knew nothing of takes.

## Fix
A session needs the primary if it has no witness from the shard's present epoch, and the shard has a bucket that the process has not known it to have for `MaxLag`.

## Cost
A server does not say when it took a bucket. So on a shard that has ever taken one, a new process sends such sessions to the primary for its first `MaxLag`.

## Test
`TestAQueryOfABucketThatHasJustMovedNeedsThePrimary`.
