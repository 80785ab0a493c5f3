# TKT2: The simulator released a bucket under a prepared transaction

In 2 seeds of 900, a session got an older row with no `LOST`:

1. A transaction takes a ticket, writes a row and is prepared. It commits, and a failover loses only the commit.
2. The row's bucket moves to another shard.
3. The coordinator commits the transaction again, on the old shard. Nodes now call the ticket kept, and serve the new shard's row.

The bug was the model's. A real release waits at step 2, since a prepared transaction keeps its locks. No test had shown that for a ticket's lock.

**Fix.** The model's release waits for a prepared transaction that has written to the bucket, and a repeated commit writes its rows although the bucket has been closed.

**Tests.** The history "it is committed again after its bucket is closed" in internal/lab/sim failed before. `TestAReleaseWaitsForAPreparedTicket` in internal/postgres/setup checks the real wait,
for a table without triggers, when the transaction is prepared during the wait and after a crash.
