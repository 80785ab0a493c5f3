# unshown-commit: A session that leaves Freshet can see an older row (open)

## Found by
A trial adoption, in package `rollout`.

## How it showed
1. A commit reaches the replicas, and Freshet serves it to a session.
2. The writer's backend is frozen, so the primary does not show the commit.
3. After 2 s the commit leaves the session's token. A lower share, or a fallback, sends the session to the application's query, which gets the row from before.

A process that has been at a share of 0 since its start, or for over 12 s, does not wait those 2 s. It cannot tell such a session from one whose other reads use Freshet, and mere shadowing must not slow those.

## Why it is open
The query gives a value with no position, from a server that only the application knows. No wait proves that this server shows a commit.
The application would see the same if it read a replica and then the primary.

## Test
`TestASessionLeavesFreshetOnlyOnceThePrimaryShowsWhatItSaw` is expected to fail.
