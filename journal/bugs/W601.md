# W601: A token within `BEGIN` held up `CREATE INDEX CONCURRENTLY`

## Found by
An independent tester (a model), on real processes.

## How it showed
A session asked for a token within `BEGIN`, and idled. Concurrent index builds waited for it. It was never released.

## Cause
A fix of [W504](W504.md) left a cursor open, which holds a snapshot.

## Fix
That fix is undone.

## Cost
W504 is open again.

## Test
`TestATokenWithinBeginHoldsNoSnapshot` fails with that cursor.
