# N702: A query of the primary left no note beside a new session's first

## Found by
An independent tester (a model).

## How it showed
A new session loaded two rows side by side, one from a late replica and one by a query that does not ask. 27 of 39 sessions then went backwards.

## Cause
[N603](N603.md)'s fix makes no note for a session that had none when the query began. The other query then made the first, which said that there had been no earlier read.

## Fix
The session is looked at when the query ends. If it still has no notes, its past is unknown from then on, so its first one counts as following the primary.

## Cost
None measured.

## Test
`TestAQueryThatDoesNotAskIsNotedThoughItOverlapsASessionsFirst` fails without the fix.
