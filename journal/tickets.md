# Tickets

A token that is taken inside the write's own transaction. **The SQL, the text and the rules exist. No node or client uses them, and the set-up does not install the SQL.**

## Problem

A [recorded token](recorded-tokens.md) takes a second commit, which makes a write cost the primary about four times as much through SQL. The call must also follow the `COMMIT`, which an ORM owns.

## Design

A ticket names its run, its transaction's id and a *mark*: a position before the commit, up to which the log already bears that id. `freshet.ticket` stores the mark in the run's note.
A database has the commit exactly if its note reaches the mark and the id has committed. The first half rules out that the id went to another transaction.

| Where | What |
| --- | --- |
| `internal/postgres/setup/ticket.sql` | `freshet.ticket`, and for nodes `ticket_notes` and `ticket_page` |
| `internal/model/ticket` | The text and its test vectors; the verdict; when a part is met, resolved, merged and dropped |
| `internal/lab/sim/ticketing` | Those rules in the smallest possible nodes, against `pgmodel` and [the judge](independent-judge.md) |

We began from a prototype whose SQL had been tried, and whose rules for nodes were only on paper.

## A mark that no subscriber sees

The prototype's mark was a transactional logical message. `pgoutput` with `messages` and `test_decoding` show that. By their source, Debezium always asks PostgreSQL 14 and later for messages,
and wal2json emits all whose prefix is not filtered. So each write would have put an event into other people's pipelines.

| Option | Verdict |
| --- | --- |
| No message, since a sequence's record bears the id | Wrong in a savepoint that has not written. On a real server the id was given out again, and a lost write was called kept. It saved nothing that we could measure. |
| A message only if the transaction has no id yet | Not built. An id is no evidence of a record: `pg_current_xact_id()` or a temporary table gives one. We found no cheap way for SQL to tell that it is in such a savepoint. |
| Lock a row of a table of ours | Not built. It takes a query, and a table that subscribers of all tables would have to know. |
| **A message in a subtransaction that is rolled back** | Chosen. The record bears a later id, which is as good, and decoding drops it. The stores in sequences stay. It costs about 0.06 of a plain write, and a second id, as a recorded token does. |

A subscriber that streams transactions in progress could get the message before its rollback, if a large transaction spills at that very record. We did not try that.

## The ring of notes

The prototype would have had each run clear the next place's `spare` and `done`. A dump from a longer log, or a run from before tickets, breaks that: a stale `spare` vouches for any mark.
So nothing is cleared. A run's first ticket overwrites both, and then signs the place. A note without its own run's signature says nothing of tickets.

A dump can also be restored within one run, whose next note then has a higher reach and `done`. So a note has a floor, below which it vouches for nothing.

## What the model showed to be wrong

Each is now a planted flaw, which random faults find.

| The rule on paper | The history | The rule now |
| --- | --- | --- |
| Resolved parts merge by their commits' ends (`merge-by-end`) | B is prepared, A commits, and B commits. A failover loses both commits. B's coordinator commits it again, so B is kept and **A is lost silently**. With no prepared transaction, 2,000 seeds pass. | A part covers another only if that one ends by its *mark*. A pending part can do so too. |
| A resolved part is met at its end (`old-end`) | Such a second commit is at another position. The part is met too early, or never leaves the token. The seeds show the second. | An end counts only during its own run. |
| On other shards a part goes by its epoch, as today (`pending-epoch`) | A ticket, a take and then a write to the new bucket. A node that has not heard of the take serves **the old shard's row**. Real servers allow that order. | Only a resolved part's epoch counts, and resolving sets it to the commit's. |
| A lost part is reported and dropped (`no-remainder`) | It had replaced a ticket whose commit survives. A node that is behind then serves **a row from before that commit**. | The session goes on with the primary's present position, as a reader's part. |
| A proof newer than the read answers any part (`proof-before-page`) | A failover undoes a prepared transaction's commit. The read and a proof come, then the second commit, then a page that shows it. The part is kept, and **the proof's rows lack it**. We saw this only as 2 unexpected uses of a proof in 5,000 seeds. It gave wrong rows once the model raced commits against pages. | The proof must also be newer than the page. |
| Keepers cache pages of statuses (`final-page`) | A prepared transaction commits after the page was read, and gets a needless alarm. | A page says from which id on it may change. |

Our own first version kept only the last settled snapshot. That can be a replica's, which shows less than the primary's before it, and tickets then never left their tokens.

One rule is only reasoned, since the model's deposed primaries do not return: a client may not drop a prepared transaction's ticket for a later one, because another run may have committed it.

The twelve careless versions that we knew of are caught too: `status-alone`, `reach-alone`, `store-once`, `replica-snapshot`, `unfinished-kept`, `no-done`, `plain-position`, `proof-resolves`,
`merge-by-id`, `no-message`, `reach-ahead` and `early-flush`. The slowest of all 18 takes 495 seeds.

These are 10,000 new seeds of each scenario on the final rules, with no wrong row. `go test ./internal/lab/sim/ticketing -v -first 2000000 -seeds 10000` repeats them.

| Scenario | Writes | Alarms | Needless, about a ticket |
| --- | --- | --- | --- |
| A quorum's restarts and failovers | 357,839 | 0 | 0 |
| The same, with moves | 164,121 | 0 | 0 |
| Losses, with half of the transactions prepared | 508,882 | 15,642 | 0 |
| Losses, with many slow writers | 414,252 | 17,717 | 1 |
| Losses, with tickets that are used early or rolled back | 355,924 | 49,094 | 30,897 |

The sixth, of plain losses, ran out of time. Before the last rule was added, 5,000 seeds of it had no wrong row and no needless alarm about a ticket. What remained after a loss gave 194 more needless alarms in all.

The model has no keys in parts, no ring, no dumps, no undone failover and no two faults at once. Its nodes know the true primary, and what remains after a loss is judged by the truth.

## Real servers

The histories in `ticket_histories_test.go` compare each verdict with the rows, on PostgreSQL 16, 17 and 18. They cover crashes, failovers, three unnoted restores, prepared transactions,
a cancelled wait, a truncated commit log, `pg_upgrade`, dumps, `pg_resetwal`, 18 runs round the ring, and recoveries to random places in a busy log. One run of the last gave 6,000 verdicts,
3,056 of them on lost rows, and none was wrong either way. We removed the message, the signature, each floor, and the checks for a dump and a reset in turn, and a test failed each time.

A run's last tickets lie past its `done`, and get a needless alarm once the commit log is truncated. That normally takes 200 million transactions.

## Cost

`go test ./internal/postgres/setup -run '^$' -bench Ticket` gives the backend's processor time for a prepared one-row update between `BEGIN` and `COMMIT`, as a multiple of that with no token.
That is about 380 µs on PostgreSQL 18 with two replicas, on disk. Cells are the median and range of three runs, on 32 cores with a load of over 100.

| Version | No key | One checked key |
| --- | --- | --- |
| `freshet.token` after the commit | | 4.2 (4.1–4.7) |
| The prototype | 1.09 (1.09–1.10) | 1.21 (1.19–1.22) |
| Ours, with a message that subscribers see | 1.14 (1.11–1.23) | 1.29 (1.23–1.30) |
| **Ours** | **1.21** (1.19–1.26) | **1.35** (1.29–1.40) |
| Ours, with the key unchecked | 1.23 (1.20–1.23) | 1.22 (1.22–1.27) |

**The target of 1.2 with a key is missed.** The key's check is the largest part, at about 0.13. It is a second PL/pgSQL call with its own `search_path`, which `freshet.token` shares.
Compiling it into one expression is the next thing to try. A profile showed no single hot spot, and moving one test off the usual path changed nothing measurable.
With the data in memory a plain write takes half as long, and the ratios were 1.4 and 1.5 to 1.6.

## To switch tickets on
1. Put "ticket" before "grants" in `setup.parts`. Delete `WithTickets` (export_test.go) and `TestTheSetUpOffersNoTicketsYet`. Add `ticket` and `ticket_notes` to `definers` in rights_test.go.
2. Tickets store in the note's `reach`, and a slow one can lower it for a moment. So `freshet.runs()` and `find_link` should take the greater of `reach` and, where `ticketer` = `booted`, `spare`.
   Otherwise a crash in that moment gives a recorded token a needless `LOST`.
3. Release 0.5's clients reject a new kind of part. So a node must give one only in answer to one, and an upgraded store needs a switch for the operator. Neither exists yet.

## Nodes must still
- Parse `f2.` parts beside `f1.` ones, without allocating (`ticket.Parse` takes a string), in token, board, rollout and the browser script. `ticket` imports `token`, so the holder of both goes above them.
  Vectors: internal/model/ticket/testdata/vectors.json. They have no `f1.` part, and only Go reads them. Kind `s` is reserved for reads.
- Probe `freshet.ticket_notes()` and a snapshot with 64-bit ids, and read the flush position **after** it. `origin.Snapshot` has 32 bits, so an old ticket would never be met.
- Fetch `freshet.ticket_page(n)` on `NeedsPage`, charged to the origin limit. Use it only if its `Run` is the primary's, and drop it with that run. Keep notes and pages of removed shards in etcd's account.
- Call `Judge` for parts of other runs than the primary's. `Lost` and `Unfinished` give `LOST` only on notes and a page newer than the read (sim/ticketing/node.go, `fateOf`).
  Judge after every failover, also under `quorum`, since a cancelled wait only warns.
- Check a part of the **present** run by today's rules: badge, `Database`, a table's restore, a rollback with memory, seizures and receipts. `Judge` and `Progress` do none of that.
- After `LOST`, put a reader's part at the primary's present position in the ticket's place.
- Keep one `Progress` for each run. List commits' ids in the feed, each with the shard's epoch at that commit. The board's bitmap of ids is not built: `Progress` uses a map.
- Answer an unmet part by a proof from `ProofSince` on, and leave it pending. For a key on another shard, go by `KnowsMoves`, never by a pending part's epoch.
- Bound a token's length. Concurrent commits no longer merge by their ends (`Covers`), so they stay apart until they settle. `Compact` has no rule for them yet: widening keys is safe, dropping a part is not.
- Teach sim/evidence.go the new kinds, and let the simulator's clients use `pgmodel.Ticketed`. Its ids are apart from `Record.XID`, and the two must become one for the real keeper's stream.

## Clients must still
- Add a ticket only once `COMMIT` has succeeded. Report the warning of a cancelled wait for a replica. Nobody sees a `SET LOCAL synchronous_commit` that follows the ticket.
- Drop an earlier ticket only if `MayReplace`, it was acknowledged before the later one was asked for, and it was no prepared transaction's.
- Expect SQLSTATE FR003 (nothing committed, retry) for another shard's key, where `freshet.token` gives FR002. ticket.sql rewrites keys.sql's message by a pattern, which a test pins.
- Keep the call after the commit for tables without the bucket triggers. **`freshet.ticket` does not refuse those**, and none was tested across a release. A ticket locks its sequences until its transaction ends,
  so `freshet.writers` could make a release wait for it.

