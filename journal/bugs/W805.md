# W805: an open transaction kept a restarted cluster at no hits (open)

## Found by
An independent tester (a model).

## How it showed
A job had an open transaction on a table that is not cached, and all three nodes were restarted. They became ready, but loaded no saved row, and had no hits until it ended.

## Cause
A new slot waits for every open writer, and `Feed.stepChanged` says what has changed since a save only once the stream's log is ready.

## Fix
None yet. Answer from a scout's log, which the file's `ScoutFrom` allows, and let a node with no feed yet serve by that scout. Today a scout only extends a feed that a node has had.

## Test
`TestSavedRowsAreLoadedWhileTheStreamWaitsForATransaction` is expected to fail. It covers the keeper's answer, and not the hits.
