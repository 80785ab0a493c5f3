# N601: Under `rollout`, a session went back from a commit that was not yet flushed

## Found by
An independent tester (a model).

## How it showed
Another user wrote with `synchronous_commit = off`. A query showed that row, and Freshet then gave the older one to 39 of 40 sessions.

## Cause
The primary shows such a commit before it is flushed. Witnesses, proofs and the wait for a quorum all go by the flushed position.

## Fix
If the primary has log that is not flushed, a query's answer waits for `freshet.flushed()`, whose result is its witness. It does not if no transaction has ended since the last such wait, as beside a long statement.

PostgreSQL 16 cannot flush on demand, and without a superuser's set-up nothing woke its WAL writer. Beside any open write, 2 of 5 queries with no node were then refused (Y603, found by an independent tester, a model).
So after 20 ms a second connection commits an empty transaction there. To stop waiting after three rounds of the WAL writer would have trusted it never to stall.

At first, a query that needed no wait of its own kept the position from before another's had ended. So 4 sessions missed a loss (Y604, the same tester). It now takes that wait's.

## Cost
On a busy primary, a session's query takes another round trip and waits for the next flush. On a quiet PostgreSQL 16 that takes 20 ms and a transaction id, or with no second connection the WAL writer's next round.
After 2 s the answer needs a node with the same row. The set-up of format 2 has no such function, and keeps the bug.

## Test
`TestFreshetFollowsAQueryThatShowedAnUnflushedCommit`, `TestAWitnessCoversAFlushThatEndedAfterThePrimaryAnswered`, and on PostgreSQL 16 `TestAQueryDoesNotWaitForTheWALWriter`.
