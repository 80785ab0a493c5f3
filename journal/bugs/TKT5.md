# TKT5: A commit with a ticket was called acknowledged after its list of standbys was emptied

1. A quorum's replicas stall, and commits wait for them.
2. An operator empties `synchronous_standby_names`, and reloads.
3. PostgreSQL ends those waits with no warning.

Release 0.5's Go client then returned `ErrUnacknowledged`. With a ticket it returned success, for a write that no replica had. An independent tester (a model) found it, and ran both releases.

**Fix.** The client reads the list before the commit and after it. If that has become empty, or cannot be read, the commit is not acknowledged. As for a cancelled wait, this holds under `acks: primary` too.
A backend loads settings only between queries, so the second `SHOW` is a query of its own. It is sent with the first, and so adds no round trip.

With this and [TKT4](TKT4.md), `Session.Write` costs the backend 1.69, 1.77 and 1.83 times a plain write in `BenchmarkTicket`. With neither it cost 1.58, 1.56 and 1.49, in turn with those, under a load of about 200.

To ask the WAL senders how far they are, as a token does, would be positive evidence. But it takes a third statement that PostgreSQL must plan, and we did not build it.
Tickets in SQL, Node.js and Python cannot tell. Their sessions get `LOST` if a failover then undoes the write.

**Test.** `TestACommitWhoseListOfStandbysIsEmptiedIsNotAcknowledged` in test/commit, also through PgBouncer.
