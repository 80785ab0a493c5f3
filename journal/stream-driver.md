# Reading the stream, and leaving nothing behind

Figures are from PostgreSQL 18 over loopback, on a shared 32-core Xeon under other load, one run each.

## Parsing pgoutput

Every keeper parses every commit of its shard, so the parser is on the main job's path.

| Parser, for Begin + Insert (400 bytes) + Commit | Time | Allocations |
| --- | --- | --- |
| pglogrepl's `ParseV2` | 832 ns | 10 |
| A cursor over the read buffer | 28 ns | 0 |

The whole decode with the cursor, key and JSON included, takes 950 ns, so the library would nearly
double it. It also needs each message whole, and a row can be a gigabyte; `link` keeps the first 8 MB of a
message, which is enough to name the key. Chosen: the cursor, about 130 lines, with a fuzz test.

## Trusting a Relation message

The first idea was to reload the catalog whenever a Relation message disagrees with it. That misses:

- DDL that is not visible yet: a streamed transaction is still open, and a primary streams a commit
  before it shows it. The reload then confirms the old catalog.
- Changes that leave the message the same: the order of a key's columns, the fields of a composite type,
  a grant to a role that makes a table servable.

Checking the catalog for every batch would cover these, at a round trip a batch for everybody. Chosen:
each relation is graded by what its description proves (`evidence` in `relation.go`). A table with a
one-column key and no composite type never needs a second connection until DDL. The rest are checked
once, or at every batch, at a moment that shows the batch's own transactions. A failed check is a Flush.

## What a member is left with

| Case | Measured |
| --- | --- |
| Client killed while slot creation waits, with `client_connection_check_interval` set | Slot still there after 6 s |
| The same, with one SQL statement sent before the command | Gone within the interval |
| Shutdown with no reader; with a reader that never confirms | 59 ms; 55 ms |
| Shutdown with a stuck reader and `wal_sender_timeout = 5s` | 5.02 s, so the setting is 4 s |
| Lock of a silent prober, `idle_session_timeout = 1s`, on a replication connection | Free after 1.002 s, on primary and replica |
| Starting a stream on a replica, with nudges | 21 ms |

Wrong guess: that setting `client_connection_check_interval` is enough. Only an SQL statement starts its
timer, and a replication command is not one.

A member that is shutting down asks for a reply again as soon as it gets one. Three requests within a
second of the member's clock therefore mean a shutdown, and the reader leaves with no timer to wait for.

The member announces its position only while it is ahead of the confirmed one. So the reader never
confirms more than it has delivered, whatever the keeper allows.

`pg_postmaster_start_time()` does not change when a backend's crash restarts the server.
`Sample.Started` is the later of it and the statistics' reset time, which does.

## What probes and streams cost

`go test -run '^$' -bench . ./internal/postgres/probe ./internal/postgres/stream`:

| Cost | Time |
| --- | --- |
| One probe, there and back | 0.2 to 0.3 ms |
| One nudge, with its connection | 11 ms |
| From the acknowledgement of a write until a replica's stream has passed it | 0.9 ms |
| Decoding a commit of one 400-byte row, in the node | 0.9 µs |
| Decoding a commit of a million such rows, in the node | 98 ms |

## Commits that showed late on a quiet shard

**Problem.** `test/visible` gave a p99 from commit to visible of 10 ms at 2,500 commits a second, but 30 to 330 ms at 100,
with a worst case of 0.3 to 0.4 s in most runs. A busy shard hid two stalls, because the next commit ended them.

| Cause | Change | p99; worst, ms (one run each, busy machine) |
| --- | --- | --- |
| | Before | 47; 436 |
| A WAL sender joins the wait list only after it has looked for more log and sent a keepalive. It sleeps through a commit replayed in between, until our next status update, up to 0.5 s later. | Send one when a stream that has moved is quiet for 1 ms | 33; 101 |
| Probes back off from a member that is not moving, and only a probe could show that it had moved. | The stream's progress counts too | 6.4; 10.8 |

**Wrong guess.** We blamed the shared disk's flushes. The stalls were the same with the servers on a memory file system.
