# TD9: The primary vouched for a commit whose wait was cancelled

## Found by
An independent tester (a model), attacking the fix of [TD1](TD1.md).

## How it showed
The synchronous replica had no slot and was frozen. A session read a cancelled commit, and after the failover went back with no `LOST`.

## Cause
What the primary vouched for counted as durable under the quorum.

## Fix
Such rows are served as if there were no quorum: they stay in tokens, and a failover that takes one back gives `LOST`.

## Cost
A strict read without a token can see such a commit, and then not.

## Test
`TestWhatOnlyThePrimaryVouchesForIsServedAsWithoutAQuorum`. The tester's script showed the bug before, and holds now.
