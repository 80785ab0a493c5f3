# Lending the query its connection

`rollout.Get` takes a closure, and sees only its rows. It asks the primary on another connection, and covers replicas with `MaxLag` and notes of times in the token.
Two wrong answers followed that no further case could mend: [N602](bugs/N602.md) and [N509](bugs/N509.md). Both guess one fact, which server answered. `GetOn` asks that server.

## What is lent

| Option | Verdict |
| --- | --- |
| A connection | PgBouncer in transaction mode gives each statement another server. |
| A position that the query returns beside its row | Every query must change, and an absent row has none. |
| A `REPEATABLE READ` transaction, with one question | A position read after the snapshot bounds it from above only. |
| **A read-only `READ COMMITTED` transaction, with a question before and after the query** | Chosen. |

## The rule

A lent connection is held to a node's contract: it has all that the token names, and all that was acknowledged 2 s ago.

**A wrong guess:** the token alone seemed enough. But nodes shed a part once the staleness bound implies it, so a session that comes from Freshet often names nothing.
That is what the notes were for. In their place, a replica must have the position that the primary gave at most 1.5 s ago.

The same holds for an old primary: with a shed token, nothing on its connection says that it has a successor.

| Option | Verdict |
| --- | --- |
| Keep a position in the token for good | A row that is over 2 s old gives none, and Redis clients shed it anyway. |
| Ask a node about a position past the log's end | It raises false alarms of loss, and a quorum's failover excuses it. |
| Go by the frame that says "two primaries" | It is a sign of trouble, and is silent about an unlisted server. |
| Nodes name the run that they have a proof of, in a frame of its own | The old primary [passed while its successor was down](bugs/unproved-successor.md). |
| **Nodes name the last run that they followed, its timeline, and whether they have a proof** | Chosen. With no proof only earlier timelines are refused, so broken nodes do not block the way back to SQL. |

A replica cannot name its primary's run. It has replayed that run's note, though, and `freshet.followed_timeline` shows that it has not since turned to a successor that has yet to make one.

A replica shows a commit before its primary may. So its witness has the form of a node's part, and the primary must first say that it shows that. A primary's own witness asks no such thing, or a long statement would hold up every session.

## What each check gains

Each was removed in turn, and the test beside it then failed.

| Without | Test |
| --- | --- |
| The replica's position against the token's | `TestALentQueryDoesNotGoBackBetweenTwoReplicas` |
| The token's timeline against the primary's | `TestWithNoNodeALentQueryTellsADeposedPrimaryFromItsSuccessor` |
| The run that nodes name | `TestNodesKeepALentQueryOffADeposedPrimaryThatNoTokenNames` |
| The replica's timeline | `TestASuccessorsReplicaDoesNotPassForTheDeposedPrimarys` |
| The wait until the primary shows a replica's rows | `TestALentPrimaryWaitsUntilItShowsWhatAReplicaDid` |
| The wait for the flush and the quorum | `TestFreshetFollowsALentQueryThatShowedAnUnacknowledgedCommit` |

## The cost

One session read one row 500 times from idle local servers, in three rounds, on a crowded machine. These are the rounds' medians.

| Way | ms |
| --- | --- |
| The bare query | 0.02 to 0.03 |
| `Get`, on the primary | 1.4 to 1.5 |
| `GetOn`, on the primary | 1.5 to 1.6 |
| `GetOn`, on a replica | 2.0 to 2.1 |

`GetOn` adds four to six round trips. On a primary each read pays for its own questions, whereas concurrent calls of `Get` share theirs. Reads with no session pay too.

## What is left

- While no node has told a process of its successor, an old primary in the primary's pool passes for the only one with a session whose token names nothing of that successor. A healthy primary gives the same answers, and to refuse both would leave no way back to SQL.
- Nothing records a witness, since that is a write. So with no node and a share of 0, a session that has only read gets a needless `ErrWriteLost` after a crash, or after the restart of a run that wrote nothing.
- A commit with `synchronous_commit` off shows before its flush, and a quiet server may not flush for 15 s. So `freshet.flushed` is kept, which then logs an empty message with no transaction id.
- After a restart or a promotion, the primary takes all queries until a cached table is written.

## Which server answers

These add to [the manual](../docs/adopting.md#4-ramp). `rollout` asks the lent connection where its server is in the log, before and after the query, and puts that position in the token. It tries each replica's pool, and then the primary's.

- A replica answers if it has all that the session wrote or saw, and is under 1.5 s behind. It must be streaming from the primary, and that must answer, and have written a cached table since it started.
- A primary answers if it shows all that the session saw in Freshet or on a replica. While no node runs, a long statement that writes a cached table can keep it from telling.
- A server that is not in recovery answers only if it is admitted or proved, and the primary's pool leads to it. An old primary answers only if neither the token nor a node has named its successor. Otherwise its connection is closed, as is one in [another database](bugs/F171.md).
- An answer waits until what it showed is flushed, and under `acks: quorum` until the quorum holds it. `rollout` writes no data and takes no transaction id, but a quiet primary may log an empty message to flush.
- A session that the primary has answered stays there for as long as it reads more often than the replicas lag.
- Only nodes can tell a primary's crash or failover from a restore, for what a session has only read. If they give no verdict, the read is refused. At a share of 0 it gets `ErrWriteLost` instead, if no node answers or the primary is over 10 s old.
- At most 10 fallbacks run at once by default. A read whose deadline comes before the client's `Timeout` gets none.
- `freshet doctor --plan` is run again after each mended read, since a table has one replica identity, and a refused table hides its look-ups.
- In the shadow, differences that timing explains are counted apart. A mistake that looks like lag, such as a counter that is off by one, shows only on rows that rest.
- Under `rollout.Get` and `List`, a session's reads from Freshet cost as much as strict ones for 2 s after its query. A session that sees changes under 2 s old in Freshet stays there until the share is 0.
- Under those two, `NeedsPrimary` holds for at least `MaxLag` after the session's write or its last read from Freshet, and after the primary's restart, promotion or take of a bucket. The token keeps notes of that, and so never becomes empty.
  Each query is followed by one to the primary, which may commit to record the position. While the primary or its quorum is silent, an answer is refused unless a node has the same one.
