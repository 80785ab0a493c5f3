# long-statement: A batch job kept sessions from leaving Freshet

## Found by
A trial adoption (a model), which set the share from 1 to 0 beside a long statement. 128 of 138 reads were refused, each after 2 s.

## Cause
Before a session's query may follow its read from Freshet, [the primary must show what it saw](../shadow-reads.md#leaving-on-evidence).
To an ordinary role, a writer that only computes looks like one that has logged its commit and stalled.

## Fix
Keepers can tell the two apart, since they have each commit's id, and nodes drop a part only once the primary shows it. So at a share of 0 they are asked as well, and either answer frees the session.
A fallback asks them too, in turn by its own key and by one that they have lately served.

## Cost
Beside a long statement, a session's first query waits for up to 3 s.

## Test
`TestASessionLeavesFreshetBesideALongStatement` and `TestASessionFallsBackBesideALongStatementWhileNodesServeOtherKeys`.

## Still open
While no node answers any read, nothing rules out a stalled commit: the primary shows the same locks, query and lack of a wait for both. `TestASessionFallsBackBesideALongStatement` is expected to fail. Its primary is real, and a fake node refuses the read.

Other signs were thought through, and not built. `pg_xact_status` calls both in progress. The row's `xmax` does not show an insert. A backend's CPU time takes a superuser and Linux, and a commit of many subtransactions uses some too.

## The open cases, as users meet them
While a long statement that has written runs on a primary, and no node answers, `rollout` refuses the queries of a session that has just seen a change there. It also refuses one that moves from a replica to that primary, while their answers differ or its query does not ask `NeedsPrimary`. Split such jobs into short statements.
