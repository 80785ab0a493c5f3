# J904: A job's session missed a write that a queue ran

## Found by
An independent tester (a model).

## How it showed
A rate limiter ran an `UPDATE` and a `SELECT` in a finished session. The `cache.session` that waited for them then read the older row.

## Cause
The rule for [code that has lost its session](../lost-sessions.md) knew only of requests. Reads had the same gap.

## Fix
The rule holds for every open session.

Prisma runs one caller's batch in another's context, which may have finished. With the wider rule, three tests found that the writer then got the strict part beside its token. So such a write counts as a stray only until its session is found.

## Cost
While any session is open, a read with none is strict: the median of 200 rose from 0.07 ms to 3.75 ms on a crowded machine, and it needs the primary. A write with none makes the open sessions read strictly for 2 s.
Until now only processes that use the middleware paid this. A read or write in a session of its own does not.

## Test
"a session sees a write that a queue ran in no session or a finished one...", in clients/node/test/writes.test.ts, and "...a read is strict while a job's session is open", in http-rules.test.ts.
