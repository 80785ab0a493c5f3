# X404: One second of refusals gives `ErrWriteLost` at a share of 0

## Found by
An independent tester (a model).

## How it showed
A session wrote, and its primary restarted cleanly. 11 s later the node began to refuse the shard. The session got `ErrWriteLost` after 1 s, in 2 runs of 2, though its write had survived. The manual says 10 s.

## Cause
By reading: `givesUp`, from the fix of [Y408](Y408.md), counts from when the process first saw the new run, and not from the first refusal.

## Fix
[The primary vouches](nodeless-seizure.md) for a write of which it has the record, so no node is needed.
What it cannot vouch for still counts as lost at 0 while nodes refuse, once the primary says that it is 10 s old. The manual now says that.

## Cost
None of its own.

## Test
`TestAtZeroBriefRefusalsLongAfterARestartAreNoLoss`.
