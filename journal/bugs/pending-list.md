# pending-list: a quorum was believed before commits waited for it

## Found by
A reading of PostgreSQL's sources (a model).

## How it showed
Under `acks: quorum`, `synchronous_standby_names` was changed from empty to `ANY 1 (...)` during a `CHECKPOINT` of 1.6 s. 115 of 235 strict reads missed an acknowledged write.

## Cause
The probe went by its session's setting. Commits go by a flag in shared memory that only the checkpointer sets, and it reads no settings during a fast or late checkpoint.

## Fix
No query shows the flag, so a sample is `SyncPending` until one of these shows that it is set. Proofs meanwhile go by the rules of `acks: primary`. Rows are still served only as far as the list is satisfied: lifting that too let a keeper that had just started serve a commit which its synchronous replica lacked (`TestASynchronousReplicaOutOfReachCountsAsFarAsItHasConfirmed`).

| Evidence | Taken | Why |
| --- | --- | --- |
| No reload since the server started | Yes | The checkpointer began with the list. |
| A checkpoint that began after the last reload | Yes | A keeper that starts can see it too. Alone, it would void the quorum for minutes after each of Patroni's promotions. |
| A commit that waits, seen by `freshet.commit_waits` | Yes | It is direct, and quick under writes. |
| The checkpointer is idle in its main loop | Later | A stopped one looks the same, except [in `/proc`](K8.md). |
| Some seconds have passed | No | A checkpoint has no limit. |
| The checkpointer's counters have moved twice | No | It would only help a shard with no writes at all, after ten minutes. |

The evidence outlasts a promotion and a new connection. At first it outlasted reloads too, which missed a list that was emptied and set again ([K8](K8.md)).

## Cost
One more statement every 50 ms, until there is evidence. Where `/proc` cannot be read, a reload of an idle server leaves no quorum until the next checkpoint.
The second kind of evidence trusts the server's clock.

## Test
`TestAQuorumIsNotBelievedBeforeCommitsWaitForIt` got a stale row without the fix. `TestANewListOfStandbysIsBelievedOnlyOnceCommitsWaitForIt` stops the checkpointer, and sees a commit return without its standby. `TestAReloadIsDoubtedUntilTheCheckpointerHasTakenIt` has the rest.

## The same in tokens and moves
`Session.Commit` and `Write` had `freshet.token` wait only for the log before the commit, and trusted the commit's own wait for the rest. With the checkpointer stopped, a commit that only the primary had was acknowledged.
A release gave its receipt, and a take vouched for its own copy, on the same trust. A token that is asked for in plain SQL was right, since it waits for all that is flushed.

They now go by the same three kinds of evidence, which a session keeps until its next reload. Without any, the token waits for all that is flushed, and a move takes one more call.
The evidence must precede the commit, so a token uses only what an earlier one has found. It is sought only by a token that has to wait anyway, when another commit is likely to be waiting.
Always waiting for the flushed position was not built: under load, most tokens would sleep for other sessions' commits.

The usual token gains one test of 0.4 µs. Four writers' median time for `Write` was 4.8 to 6.8 ms just after a reload, against 5.2 to 7.7 before the fix, on a machine too crowded to show less than a millisecond.
`TestACommitIsNotAcknowledgedByAListOfStandbysThatItDidNotWaitFor` and `TestAMoveDoesNotCountOnAListOfStandbysThatCommitsDoNotWaitForYet` failed without the fix.
