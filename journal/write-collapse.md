# Writes that never recover from a stall

Three runs of `tramline-lookups.yaml` on a machine that was short of CPU made 1, 1 and 72 of their 2,500 writes a second. The writers' backends showed 6 s of CPU time, and about 8 cores were unaccounted for.

## The cause

Two shards on eight crowded cores made their 1,250 writes a second until one primary was paused for 2.5 s. Ten seconds later both made none, and they stayed so.
That primary had no lock waits, but began about 130 sessions a second, of 19 ms of CPU time each. The bench's meter misses processes that live so briefly.

1. A stall fills the pool's queue. The oldest caller goes first, so each gets a connection just before its deadline.
2. The deadline interrupts a statement, and pgx closes the connection.
3. The next one costs as much as a dozen writes, so the queue never gets shorter.

Look-ups were the wrong guess. These are the backend's CPU times, from one run each of `BenchmarkFirstWrite` and `BenchmarkTokenCost`, with PostgreSQL 18 on an overloaded machine:

| | Not cached | Interlock | Interlock and token |
| --- | --- | --- | --- |
| Login and first write | 6.0 ms | 9.8 ms | 15.3 ms |
| The same, with three look-ups | 5.9 ms | 9.1 ms | 15.4 ms |
| A later write, against one that is not cached | 1 | 1.13 | 1.70 |
| The same, with three look-ups | 1 | 1.16 | 1.80 |

The first call's 9 ms have no one source. By `track_functions`, the token's own text takes 1.7 ms, and eight other functions 0.2 to 1.0 ms each. Half of a new backend's time is the kernel's, led by page faults.
That was left alone, since an uncached table collapses too, at 6 ms.

## Session.Write

`BenchmarkWritesAfterAStall` sends 1,000 writes a second through a pool of 32, with deadlines of 1 s, and locks the table for 1.3 s. Three runs of each, in turn, on three cores:

| | Later writes that commit | Connections made |
| --- | --- | --- |
| pgx alone, on a table that is not cached | 1.3 to 3.1% | 1,434 to 1,656 |
| `Write`, with neither rule | 0.1 to 0.6% | 1,339 to 1,450 |
| A commit or a rollback may outlast its context by 0.1 s | 3.2 to 14% | 1,203 to 1,796 |
| It leaves the pool's queue with a quarter of its time left | 100% | 82 to 91 |
| **Both** | 100% | 65 to 67 |

The grace came first, and failed by itself: it does not cover `BEGIN` or the application's statements. It stays because it saves some connections, gives more commits a known outcome, and is all that `Commit` and `CommitSQL` can do.
Together with pgx's `DeadlineDelay` it also ended the collapse, in one run. Before, the commit ignored that setting.

`Write` calls the pool's `Acquire` by reflection, so that the client does not import `pgxpool`. A wrapper around a pool gets only the grace.

## Commit and CommitSQL

Their callers take the connection, so the manual gives `Write`'s rule as advice. These are three runs of the same benchmark, on five shared cores:

| The wait for a connection may take | `Commit`: later writes that commit | Connections | `CommitSQL` | Connections |
| --- | --- | --- | --- | --- |
| The write's whole second | 3.1, 100 and 8.9% | 738 to 2,081 | 100% | 75 to 91 |
| 0.75 s | 100% | 77 to 83 | 100% | 64 to 65 |

We had guessed that `CommitSQL` collapses too. But `database/sql` gives a free connection to a random waiter, and not to the oldest.

## The bench

Its writers have a queue of their own. To leave that early would fail writes that a fault test now counts. So a write that has a connection may keep it for a second, and counts as failed if it ends after its 2 s.
After the same pause the two shards were back at 1,250 writes a second within four seconds, with 34 new sessions.
