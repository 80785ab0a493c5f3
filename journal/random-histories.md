# Random histories on real servers

**Problem.** The simulator checks the protocol against our own model of PostgreSQL. Every wrong row found at c2c423e came from a fact
that the model lacked: a savepoint whose rollback is never announced, a label renamed under an open writer, a partition with a key of
its own. Each reading of the code found one more. A list of such cases was not converging, so we needed a test with no model in it.

| Option | Finds | Why not, or why |
| --- | --- | --- |
| One test for each known case | Only those | Kept, as they fail fast and explain themselves. |
| More DDL in [the audit](../test/audit/README.md) | Changes that leave its one table's shape alone | Its checker knows a row from the writer's record, which a renamed label or swapped column invalidates. |
| Ask the store after every commit | Any difference | Chosen. |

## How it works

`test/e2e/drill_test.go` runs *rounds* on six small tables: keyed by a number, by text, by two columns, by an enum and a time, and two
with partitions. The first is cached twice, with other columns. A round takes one of about 80 changes of the catalog. It makes the change alone or inside a transaction, and may take it
back, while four connections write through savepoints, exception blocks and prepared transactions. Decoding may be stopped, the
streams ended, replay paused, or a node restarted.

One goroutine runs every statement. So after each commit it can read all tables from the primary, and it knows every state that the
store has had. Each answer, also of those read meanwhile, must equal a state that is recent enough for its kind of read. An error is
allowed only if the table then had a shape that the manual refuses, which an SQL function decides from the catalog. The round ends only when every
key has been answered by every client, plainly, with a token and strictly.

## The first drafts found almost nothing

All runs are of c2c423e, on PostgreSQL 18.6.

| Draft | Rounds that failed | What was missing |
| --- | --- | --- |
| First | 1 of 208 | |
| Strict reads last, and a composite column in one table only | 0 of 60 aimed at known faults | We guessed that the extra checks for composite types hid faults, and that was not the main cause. |
| Plain reads first, and only plain reads in two rounds of three | 3 of 40 aimed at partitions' keys; 0 of 20 aimed at savepoints | **Looking mended the entry.** A token or strict read often goes to the store, and its fill replaces the wrong entry. |
| One value of 9 MB in some savepoints | 27 of 208 | We had assumed that a small `logical_decoding_work_mem` was enough. By our reading of the decoder, the abort is lost only if the spilled savepoint has more changes than it reads back at once, 4,096. |

The last draft found, unaided, the rolled-back savepoint, writers open across a renamed label, a half-detached partition or a new
publication, changes undone within a transaction, and a partition with a narrower key. It found the reversed key, which needs a scout, in 1 of 20 rounds aimed at it.

Scouts were out in only 3 to 5 rounds of 60 to 104. Each change of the catalog ended one, and the pause before the next doubles. A third plan therefore stops
decoding in nearly every round, mostly after the change, and fails if it never saw a scout.

## What it found in the new code

| Finding | How often | Cause |
| --- | --- | --- |
| A token read 17 ms after `ALTER TYPE ... RENAME ATTRIBUTE` had the old field names | 1 round of 390; 134 of 960 reads in a test aimed at it | A fill checked the table's columns against its plan, but took a composite's field names from the plan. Fixed in 3ca1a2c. |

After that fix, none of these runs had a wrong answer:

| Commit | PostgreSQL | Rounds | Answers compared |
| --- | --- | --- | --- |
| 7814645 | 18.6 | 225 | 4.4 million |
| 7ca25e7 | 16.14 | 405 | 8.2 million |
| a9c2181 | 17.10 | 450 | 9.2 million |
| a45b8ce | 18.6 | 300 | 7.0 million |
| a45b8ce | 16.14 | 240 | 5.4 million |
| 08475b0 | 17.10 | 240 | 5.7 million |
| 08475b0, but for test code | 18.6 | 135 | 3.1 million |

## With a fix taken out

A later round took each of these fixes out of a copy, and ran 90 rounds at seed 1. The histories as they were then missed most. Random writes seldom met a cached row at the
right moment, and something else in the round often emptied the table, which hid the wrong entry. So rounds now also change every row before and after they compare,
leave such writes open across a change, span a change with a savepoint that fails, and pause after a migration. They also swap two partitioned tables, and have a default partition.

| Taken out | First round that failed |
| --- | --- |
| N1: rows in the log at a change of the catalog go out as keys | 2, `solo` |
| W8: a subtransaction's segments give only keys | 16, `solo` |
| W1: both the rule of plain transactions and the wait for writers | 18, `quorum` |
| N3: relations are bound again for each catalog | 20, `solo` |
| TA3: a commit in segments names the tables that changed | 29, `solo` |
| N2: a slot that was made across DDL is made again | 87, `solo` |
| Of W1, only the test of a transaction's id | 43, `scouts`; none on the other two plans |
| Of W1, only the wait for writers | None on `quorum` or `scouts`. Two slightly earlier drafts found it, in rounds 16 and 17 of `quorum`. |

So the ten rounds of `make test` would miss most of these, and each has a test of its own. On the whole code, the extended histories found [one new bug](bugs/fill-under-old-key.md).
Since its fix, no run has had a wrong answer. Each of these had 85 rounds on each of the three plans, and compared over 6 million answers:

| Code | Histories | PostgreSQL and seed |
| --- | --- | --- |
| dde6272 | Before a migration had a write in its own statement | 18 at 2, 16.14 at 3, 17.10 at 4 |
| 267961d | Before the pause, and the swap with no trigger | 18 at 5, 16.14 at 6, 17.10 at 7 |
| 1f54960 | As they are | 18 at 8 |
