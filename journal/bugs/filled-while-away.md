# filled-while-away: a returning node skipped rows that were filled while it was away (open)

## Found by
An independent tester (a model).

## How it showed
A node came back with its saved rows, and did not copy rows that its peers had filled meanwhile.

## Cause
`Warmer.wasLoaded` skips a row whose position is no later than the save's. That says since when the row has stayed the same, and not when it was filled. A fill has such a position if the shard has had no commit since the save.

## Fix
None yet. It is that of [W801](W801.md).

## Test
`TestARestartedNodeCopiesARowThatWasFilledWhileItWasAway` is expected to fail.
