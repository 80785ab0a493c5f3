# V806-go: a Go watch brought lost writes back to its session

## Found by
An independent tester (a model).

## How it showed
A session lost writes on two shards, and watched a key of a third. All its reads got `LOST` for as long as the watch lasted.
A reviewer (a model) also reasoned that a watch could yield a discarded row after its session had been told of the loss.

## Cause
A watch is one long read, and its node keeps the token that it began with. Each row merged that back. The session filters only the last report's parts, and the watch ignored whether it had filtered any.

## Fix
A watch yields no row once another read has told the session of a loss. It says that it is not current, and begins again with the session's token.
Before that it has a node judge the token of its last row alone, since the session may have forgotten that row, and the watch would go back untold.

| Other option | Why not |
| --- | --- |
| Remember every lost part | A discarded row's part need not be one that the session has held. |
| Begin again after the watch's own loss too | Its node's token is right by then, and `freshettest` would report the loss without end. |
| Begin again with the session's token and the last row's together | That has the other shards' lost parts again. |

## Cost
After a loss, each other watch of that session yields one `ErrNotCurrent` before its next row.

## Test
`TestAWatchBringsNoLostWriteBackToItsSession` and `TestAWatchThatStartsAgainHearsOfTheLossOfItsRow`.
