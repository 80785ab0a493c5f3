# C902: `GetOn` hung on a silent primary

## Found by
An independent tester (a model).

## How it showed
The primary froze. Calls with no deadline had not returned after 40 s, where the manual promises a refusal within 3 s.

## Cause
The last pool had no alternative, so nothing limited its `BEGIN` or its first question. Nor did anything limit a rollback.

## Fix
The last pool gets what is left of the 3 s, and at least 1 s. A rollback gets 1 s. The query itself is the application's, and has only its context.

## Cost
A read that waits over 3 s for a connection of a full pool is refused.

## Test
`TestALentQueryGivesUpASilentPrimary`, with pgx and `database/sql`.
