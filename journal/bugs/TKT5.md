# TKT5: A commit with a ticket was called acknowledged after its list of standbys was emptied

1. A quorum's replicas stall, and commits wait for them.
2. An operator empties `synchronous_standby_names`, and reloads.
3. PostgreSQL ends those waits with no warning.

Release 0.5's Go client then returned `ErrUnacknowledged`. With a ticket it returned success, for a write that no replica had. An independent tester (a model) found it, and ran both releases.

**Fix.** The client reads the list before the commit and after it. If that has become empty, or cannot be read, the commit is not acknowledged. As for a cancelled wait, this holds under `acks: primary` too.
A backend loads settings only between queries, so the second `SHOW` is a query of its own. It is sent with the first, and so adds no round trip.

With this and [TKT4](TKT4.md), `Session.Write` costs the backend 1.69, 1.77 and 1.83 times a plain write in `BenchmarkTicket`. With neither it cost 1.58, 1.56 and 1.49, in turn with those, under a load of about 200.

To ask the WAL senders how far they are, as a token does, would be positive evidence. But it takes a third statement that PostgreSQL must plan, and we did not build it.

**Test.** `TestACommitWhoseListOfStandbysIsEmptiedIsNotAcknowledged` in test/commit, also through PgBouncer. For Python, `test_a_commit_whose_list_of_standbys_is_emptied_gets_no_ticket` is expected to fail.

## Tickets in SQL, Node.js and Python

These writers cannot tell: nothing of ours runs in the backend after the wait. The same goes for one that overlooks the warning of a cancelled wait. So the nodes must be right about a ticket whose commit only the primary has.

In Node.js, "a commit whose list of standbys is emptied gets no ticket" (clients/node/test/writes.test.ts) shows it, and is expected to fail.

We had thought that such a session would merely get `LOST` after a failover. The simulator showed an older row before that:

1. The list is emptied, the commit returns, and the primary dies before its next probe.
2. The replicas' answers go on making proofs, since a quorum is declared.
3. The node knows no end of the ticket's transaction. It takes a proof newer than the read for enough, and serves the row from before the write.

A recorded token is safe here, since it is not given for such a commit.

**Rule.** A proof answers a ticket that the row has not reached only if the primary's answer went into it. Keepers say which proofs lack that (`ByReplicas`, in reports and fills). The read is otherwise refused, and gets its verdict from the next primary.

| Option | Verdict |
| --- | --- |
| Wait only until the replicas have the ticket's mark | Wrong if they stall between the mark and the commit. |
| Require a snapshot of the primary's that is newer than the read | A fill brings no snapshot, so with late streams each such read would wait for a poll. |
| **Mark the proofs that lack the primary** | Chosen. Nothing changes while it answers. |

**Cost.** While a quorum's primary is silent, a session is refused if its ticket's commit is neither in the feed's list nor in the last snapshot. That is an open transaction, or one of the last 0.1 s or so that changed no cached row, ran DDL, or was seen only by a scout.
To the replicas' streams those look just like the lost commit. A keeper of release 0.5 marks no proof.

An independent tester (a model) measured that cost:

| Measure | Result |
| --- | --- |
| Real servers, five crashes under about 300 tickets a second | No ticket of a cached row's write was refused. Those of an uncached table's write, an update of no row and a rollback were, if they ended in the last 94 ms. |
| 200 simulated failovers of 3 s, with careful writers | 3,608 refusals with the rule and without it |
| The same, with 30% of tickets careless | 20,443 with it, and 3,918 without |
| `lost_s` of `tramline-faults.yaml`'s failover, cut to 36 s at scale 0.25 | 0.012, 0.003 and 0.016; at 811cf404, in turn with those, 0.006, 0.002 and 3.6, when the machine stalled. No read was refused for a ticket. |

Those runs cannot tell the two builds apart, or exclude a rise of 0.01.

**Test.** `TestATicketWhoseCommitOnlyThePrimaryHadGetsNoOlderRow` gave older rows without the rule, from memory and with late streams. It also requires the `LOST`. The flaw `replicas-proof` removes the rule.
On real servers, `TestWhileAPrimaryIsSilentOnlyATicketThatItAloneMayHaveIsRefused` cancels the wait instead, and gave the older row in three runs of three without the rule. It also serves the tickets of a rollback and of an update that changed no row.
