# TD9: The primary vouched for a commit whose wait was cancelled (partly open)

## Found by
An independent tester (a model), attacking the fix of [TD1](TD1.md).

## How it showed
The synchronous replica had no slot and was frozen. A session read a cancelled commit, and after the failover went back with no `LOST`.

## Cause
What the primary vouched for counted as durable under the quorum.

## Fix
Such rows are served as if there were no quorum: they stay in tokens, and a failover that takes one back gives `LOST`.

**Still open.** A strict read without a token can see such a commit, and after the failover the older row. In one history the synchronous replica is healthy but out of the keepers' reach, and has acknowledged the commit.
In the other it is frozen, and the wait was cancelled. Without a slot, all that the role may ask of the primary has the same answer in both. A strict read must return the row in the first and must not in the second.
Only a refusal suits both, which was [TD1](TD1.md). The same holds for a moment after [a change of the list](list-change.md).

## Cost
Such rows stay in tokens for longer.

## Test
`TestWhatOnlyThePrimaryVouchesForIsServedAsWithoutAQuorum`. The tester's script showed the bug before, and holds now. `TestNoUnacknowledgedCommitIsSecure` is expected to fail.
