# old-token: A token that is older than the notes gets `LOST` (open)

## Found by
An independent tester (a model), on real processes.

## How it shows
A session keeps a recorded token while its primary restarts and writes 15 more times. Its next read gets `LOST`.

## Cause
Its run's note has left the ring, and the run has left the nodes' list. A restore to before that run, and as many restarts, would leave the same.

## What was tried
No change. [A longer ring only moves the limit](../restart-promise.md), and each place takes six sequences.

## Test
`TestATokenThatIsOlderThanTheNotesOutlastsRestarts` is expected to fail.
