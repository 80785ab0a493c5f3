# covered-read: Under `rollout`, a query went back behind a plain read that followed a write

## Found by
A model, by reading. An independent tester (a model) staged it on real servers.

## How it showed
Another user's commit was replicated, but its backend had stalled, so the primary did not show it. The session wrote another row, and then saw that commit by `Session.Get`. Both `rollout.GetOn` and `rollout.Get` then gave the row from before.

## Cause
A query waits until the primary shows what the session has *seen*. A node added no such part for a row that the session's write covered already. `rollout` made up for that after its own reads only.

## Fix
A node records every recent row that it shows, whatever the session has written. That holds for each client and service, so `rollout`'s special case is gone.

**Not taken:** to have a query wait for the position of each write too. Every writer would then wait for a look at the primary's locks, and with no node be refused beside any long statement.

## Cost
A session that reads its own write has one more part, until both are shed. One that wrote and read 100 keys of a shard in turn had a token of at most 487 bytes.

## Test
`TestAQueryDoesNotGoBackBehindAPlainReadThatTheSessionsWriteCovers`. `TestTheTokenOfASessionThatReadsEachOfItsWritesStaysShortAndThenEmpties` guards the cost.
