# TKT4: The Go client missed what a deferred trigger did to its commit

A ticket is taken before `COMMIT`, and deferred triggers run after it. One that lowered `synchronous_commit` got a success where release 0.5 returned `ErrUnacknowledged`.
An independent tester (a model) found that one which set `client_min_messages = error` also hid a cancelled wait. A failover could undo either write under `quorum`, and its session then got `LOST`.

| Option | Verdict |
| --- | --- |
| Read something after `COMMIT` | `SET LOCAL` leaves no trace, and no position tells where this commit ended. |
| `SET CONSTRAINTS ALL IMMEDIATE` before the ticket | It changes when the triggers that those triggers queue will run. |
| A cursor only if the database has such triggers | No index of the catalog finds them, and a cached answer can be stale. |
| **A held cursor, as in release 0.5** | Chosen. `COMMIT` runs it after all triggers, and `freshet.watch_commit` then warns. It needs no fetch, round trip or second commit. |

**It is not free.** In `BenchmarkTicket`, `Session.Write` cost the backend 1.57, 1.46 and 1.46 times a plain write before, and 1.66, 1.74 and 1.54 after. Those runs took turns on 32 cores with a load of about 100.
Tickets in SQL, Node.js and Python cost what they did, and still cannot see such a trigger.

**Tests.** `TestCommit` has its case back, with tickets and without. It and `TestATicketAloneStillShowsWhatADeferredTriggerDoes` failed before. `TestACommitClosesTheCursorThatAnotherLeft` covers a cancelled query's cursor.
