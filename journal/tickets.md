# Tickets

A token that is taken inside the write's own transaction. This page has the design and the nodes' side. [Writers](ticket-writers.md) have their own.

## Problem

A [recorded token](recorded-tokens.md) takes a second commit, which makes a write cost the primary about four times as much through SQL. The call must also follow the `COMMIT`, which an ORM owns.

## Design

A ticket names its run, its transaction's id and a *mark*: a position before the commit, up to which the log already bears that id. `freshet.ticket` stores the mark in the run's note.
A database has the commit exactly if its note reaches the mark and the id has committed. The first half rules out that the id went to another transaction.

| Where | What |
| --- | --- |
| `internal/postgres/setup/ticket.sql` | `freshet.ticket`, and for nodes `ticket_notes` and `ticket_page` |
| `internal/model/token` | The text and its test vectors, and when tickets merge |
| `internal/model/ticket` | The verdict, and where a transaction ended |
| `internal/cache/lineage`, `fresh` and `board` | A ticket's fate, and what a read makes of it |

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

Set-up format 7 has replaced the two stores of the mark by [one under a lock](bugs/T809.md), and [a copy](bugs/T901.md).

The prototype would have had each run clear the next place's `spare` and `done`. A dump from a longer log, or a run from before tickets, breaks that: a stale `spare` vouches for any mark.
So nothing is cleared. A run's first ticket overwrites both, and then signs the place. A note without its own run's signature says nothing of tickets.

A dump can also be restored within one run, whose next note then has a higher reach and `done`. So a note has a floor, below which it vouches for nothing.

## What the model showed to be wrong

We first played the rules in the smallest possible nodes, against `pgmodel` and [the judge](independent-judge.md). That model, `lab/sim/ticketing`, is last in commit 89a73a51.
Each mistake is now a planted flaw of the real nodes.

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

These are 10,000 new seeds of each scenario on the final rules, with no wrong row. At that commit, `go test ./internal/lab/sim/ticketing -v -first 2000000 -seeds 10000` repeats them.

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

## The token

A part has a `Kind`, and each fact a field. The text of an `f1.` part cannot change, since released clients reject more fields. So its flags stay in the text's LSN, and only `position.go` reads and writes them.
Notes and direct reads have kinds too, but keep their shards' numbers in memory: nodes still pass them on as parts of shards that they do not know.

Two pending tickets never merge, so a token needed another bound.

| Option | Verdict |
| --- | --- |
| Drop the oldest, or replace all by the strict part | Rejected. The rows stay fresh, but a loss goes unreported. |
| Refuse a long token | Rejected. A session that only writes would fail. |
| **A part for a range of ids** (`f2.m`), past 2 KB | Chosen. A snapshot meets it once nothing in the range runs. A page cannot judge it, since the range has aborted ids too, so it may get a needless alarm after a restart. |

Few sessions get that far. The Go client replaces the tickets that it saw acknowledged, and a node's `join` adds the commits' ends, after which they merge by their marks.

## The nodes

A node finds a position by which the ticket's transaction had ended, from the feed's list of commits or from a snapshot. From there on the ticket takes the path of any part.
A ticket of the present run passes all of a position's checks, at its mark. One of an earlier run is kept only by the database's word.

The board has the last commits in a table of 1,024 slots, and two snapshots: 17 KB a shard. The study's bitmap has no room for a commit's end, which a local reader needs to give the same token as the node.
With 0 allocations, the board takes 660 to 770 ns for a ticket's own write and 830 for a position's, on a crowded machine (`go test ./internal/cache/fresh -run '^$' -bench OwnWrite`).

After a failover, every session that has just written needs a verdict. So a node asks for the last run's page before any read does. And most need none: if the commit's end is known and the note reaches it, the database has it.
We did not time those two apart.

With keepers of release 0.5, a proof answers each read, and a ticket stays in the token until one is upgraded. A ticket of an earlier run then gets `LOST`.

### Reading one's own write

One writer updates a row, and reads it at once through the Go client. Blocks of 50 alternate between the two kinds, 1,500 of each. Cells are the medians of single runs, in ms, on a machine with a load of 100 to 200.

| | Read, token | Read, ticket | Write and read, token | Write and read, ticket |
| --- | --- | --- | --- | --- |
| A lone primary, first version | 1.23 | 2.35 | 2.65 | 3.07 |
| A quorum, first version | 2.38 | 2.46 | 6.03 | 3.62 |
| **A lone primary** | 1.06, 1.74, 0.97 | 0.97, 1.64, 1.00 | 2.74, 5.55, 2.83 | 1.59, 4.13, 2.44 |
| **A quorum** | 2.11, 2.11, 2.56 | 0.74, 0.71, 0.77 | 5.56, 5.29, 7.18 | 1.89, 1.87, 2.56 |

The first version was slower than a token. A position from a primary needs a probe past it, since the commit there may be DDL that the probe missed. A token's second commit supplies that position, and a ticket had to wait for a proof.
But the decoder already knows which commits ran no DDL. Keepers now list only those, so a listed end is enough. The flaw `listed-ddl` shows that the condition is needed.

### What went wrong on the way

| Mistake | Found by | The rule now |
| --- | --- | --- |
| A snapshot ends any id below its `xmin`. But a backend's crash keeps the run's name and gives unflushed ids out again. | Reasoning. The simulator has no such crash, so only a unit test has it. | A snapshot counts only if its log reaches the ticket's mark. |
| A mark past the flush position shows a rollback of the machine. But an open transaction's mark is not flushed. | Reasoning | Snapshots carry the insert position. |
| The board trusted the epoch of a commit that it had just looked up. | Comparing it with the full rules on made-up knowledge. No real feed gives that state. | It trusts only an epoch that the read brought. |
| A position and a ticket beside it reported one failover twice. | [A writer's test](bugs/TKW1.md) | The report waits for the ticket's verdict. |
| The model took the flush position back after a record that was partly flushed, and called no ordinary transaction committed. | A needless alarm; the flaw `no-message` went uncaught | Both are mended. |

## The simulator

Each scenario also runs a quarter as many seeds in which clients take tickets, half or all of the time, some prepared and some used before the commit. `-tickets only` runs just those. The earlier seeds draw nothing for tickets.
An alarm that takes back only tickets whose commits were acknowledged and are kept fails the run, unless a machine was rolled back with its memory. So does a ticket that is still in a token 10 s after the faults.

Random faults find 12 of the 19 flaws. Six more went unfound in 300 seeds, and have histories of their own, as does `listed-ddl`.

Six directed tests had many more needless alarms with tickets, such as 56 in 25 seeds against 4 in 100, for [three reasons](bugs/ticket-alarms.md) that are since mended. `TestRandomFaults` had about as many as before: 512 in 1,000 seeds, against 572.

These new seeds had no wrong row, and no such alarm. The counts leave out the alarms that careless use or older keepers allow.

| Scenario | Seeds | Writes with a ticket | Alarms | Needless |
| --- | --- | --- | --- | --- |
| Random faults; promotions; clean stops; scouts; restores (`-tickets only -first 81000000`) | 3,000 | 315,797 | 20,802 | 2,885 |
| A quorum's restarts and failovers; the same with moves (`TestTicketsKeepThePromises`, `-first 82000000`) | 800 | 169,613 | 0 | 0 |
| Losses; prepared transactions; careless use; older keepers (the same) | 1,600 | 393,434 | 7,579 | 820 |

The model has no dump, no seizure and no removed shard with tickets. `test/e2e/ticket_histories_test.go` has those on real servers.
