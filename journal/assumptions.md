# Assumptions and defaults

A reading of the serving code against PostgreSQL, pgx, etcd and the Redis protocol, and of every
caveat in the manual. Tests ran on PostgreSQL 16, 17 and 18.

## Faults found

| Fault | Before | Now |
| --- | --- | --- |
| A primary or a whole shard restored from a disk snapshot | Lost rows were served past the bound, in three layouts of three | The shard starts over |
| Two promotions pick one timeline number | The first one's rows were served past the bound | The same |
| A replica promoted by mistake, then marked out | Still refused after a minute | The same |
| A forgotten open or prepared transaction | A slot held WAL with no limit, under the default `max_slot_wal_keep_size` | The slot is dropped past four times `max_wal_size` |
| A slot waits for a transaction | 305 nudges in ten simulated minutes, each logged by the primary | Under 70 |
| A member refuses streams | 3,000 attempts in ten simulated minutes | Under 120 |
| A store too large for one etcd request | The node waited for etcd for ever | It exits, and names `--max-request-bytes` |

These were found by reading, and only the fix was tested:

| Fault | Now |
| --- | --- |
| Behind a balancer, one server's probe vouched for another's stream or fill | Both check the postmaster's start time |
| `acks: quorum` was believed with a default `synchronous_commit` of `off`, `local` or `remote_write` | The shard acts as under `acks: primary` |
| A keeper whose hypervisor hid a pause passed old proofs off as new, to every node and to strict reads | It sees the nodes' clocks leap, and withholds earlier proofs |
| A wrong password was tried ten times a second by each keeper and client | Once in 2 s |

## Noticing that the log was rewritten

| Option | Verdict |
| --- | --- |
| A primary's position goes backwards | Misses a primary that has written past its old position by the next probe. |
| Drop the shard at every restart of a primary | Sound, but a quorum shard would lose its entries for nothing. |
| The keeper remembers, and tells the nodes | Misses a node that outlives both keepers. |
| **Reports name the primary's run, and each node compares** | Chosen. |

A run is the member, the postmaster's start time, and where it took up the log. PostgreSQL gives the last
away: the checkpoint written at shutdown or after recovery has its redo position equal to its own. Once a later
checkpoint replaces it, the flush position stands in. `Sample.Started` will not do as the run's name, because
`pg_stat_reset_shared` changes it for new connections only.

A replica that had replayed past that position answers without error, so the ledger sets it aside until it has
restarted and the primary covers it. The audit's `reused-timeline` trial went from 1,622 stale reads and 554
missed own writes to none. It still found 13 lost writes that got no `LOST`: a token cannot tell the two logs apart.

## Two faults that a slow machine showed

Both came from one run of the tests with `-race`, on a machine whose page faults took most of its time. Each now has a
test that makes the delay itself, and fails without the fix.

- **A scout failed to start.** After a write of over 15 ms, pgconn's `SyncConn` sends an empty SQL statement, which a physical
  WAL sender refuses. The hijacked frontend reads through pgconn's background reader anyway, so the call was not needed.
- **A client was dropped as stalled, in the middle of a reply.** Its 5 s counted from before the node made the replies.
  We had seen this failure once before, and put it down to the test.

That run and the next also had five probes lose their new session to its 1 s idle timeout, all between reading the catalog and
reading the ownership. That is where the process first decodes JSON, and three parallel tests stalled there at once, so we suspect page faults
on that code, but did not measure it. A probe now tries again after losing any session, not only an old one, so `freshet doctor` no longer blames the member.

A fill and a nudge timed out too, once each. `make test` runs three packages at once, which is gentler:
`make test PACKAGES_AT_ONCE=32` brings back the load that showed all of these.

## The tests on two cores

`make test` failed twice on one pair of processors, in `TestWritesAreFollowedThroughFailoverBulkAndMove`: 4.2% and then 1.0% of the generator's calls
were over 100 ms late, where under 1% may be. Neither run had a violation. The test needs 1.2 to 1.5 cores, and first ran beside two others like it.
They now take turns, with nothing else changed, which took its failures on two busy cores from 3 in 6 to none in 3. That was not the whole cause:
one of those two processors spent a third of its time on the machine's disk interrupts. With as much taken from another pair, the test failed 4 times in 6.
On two whole cores `make test` then passed in 18 minutes. The cause was [found later](bench.md): the writers opened all their connections at once.

## A failover that dropped an entry

`TestQuorumServesFromMemoryAndFillsWithNoPrimary` failed once in a full run at `09fd67a`, and once in 96 repeats under load:
after the promotion, a node no longer had the warm entry. No answer was wrong.

We first blamed whatever drops a whole shard, since `explain` gave one reason for both a dropped shard and an entry past a fork.
297 repeats with tracing there found nothing. The cause was the monitor. Its sample is a fill, which goes to both holders,
and the other one stored it over an exact entry. A fill that races a promotion bears the old timeline's name and ends past
the fork, if only by the one byte of `ReplicaUpper`, so the fork dropped it. Any fill for the other holder could do the same.

With samples 2 ms apart in place of a second, the test failed 20 times in 24. A node now ignores a fill that no read of its own awaits, if a timely feed
already tracks the same row, and that build passed 24 of 24. At 10 ms the old code passed too, perhaps because a later sample refilled the entry.

A fill that a read awaits is still stored, since that read's session would otherwise pay for another. So a key that is being filled
in the instant of a promotion may have to be filled again.

## A member that refuses streams, and a log that nobody reads

With no free slot on either replica, both keepers went on asking them, and the shard was still stale after a minute. A keeper now shuns a member for
a minute after three refusals, and that test passes in 8 s. We did not build a longer ban: a cause that all members share would then leave a keeper on the
primary long after it was mended. Until its fifth refusal, a shunned member still ranks above a lagging one, so a few chance failures cannot hold a keeper on a late replica.

Keepers log from the thread that answers reads, so by reading, a full pipe would have stopped hits. Lines now pass through a bounded queue.
We read zerolog's `diode` for this and did not run it: it signals without its lock, so a line can wait for the next, and its `Close` waits for the pipe.

## DDL that a primary has yet to show

`TestKeysFollowAReorderedPrimaryKey` failed once on PostgreSQL 16, and not in 120 repeats: a commit with DDL came as a flush, not as its row.
A primary streams a commit before it shows it, and the decoder's early look at the catalog did not wait for that. With the synchronous
replica paused for 300 ms it happened at the first try, on PostgreSQL 18. The look now waits for the transaction's own id, unless that is still being streamed.

## A replica that is ahead of its primary

[The audit](scale.md#the-audit) saw a shard refuse its reads with only one replica frozen. Its keepers had shunned the other, at the moment of a base backup.
We had assumed that a replica never replays past its primary's flush position, and took one that did for proof of a restore. But the record that
switches segments ends at the end of the segment, and the replica needs only the record's first bytes to get there. With eight writers and
twelve switches, three runs caught a replica ahead 0, 18 and 23 times. Each `archive_timeout` or backup could so have emptied a shard's cache, and
cost it a replica until that restarted.

A replica at a segment's end is now compared with the primary's insert position. Ignoring such positions altogether would have been simpler, but an idle
replica stays there, and a real restore would then go unseen. The simulator has no segments, so it could not have found this.

## A second reading

It covered scouts, the two guards, tokens with runs and every setting, as of `7782b8d`.

| Fault | Before | Now |
| --- | --- | --- |
| Several shards and no `routing`, with rows placed by range | 100 of 200 strict reads said that their row did not exist, and `freshet doctor` found no fault | The set-up requires `routing.by`, and `route_by` for a key of several columns. `doctor` looks where the rows are. |
| The reader of a node's log exits | The node died of `SIGPIPE` at its next line | It goes on |
| A valid token of 32 kB, with two keys in each of a thousand logs | 6.8 ms a read, on the thread that answers every session | 0.2 ms, and 0.5 ms for the worst shape that we could think of |

Refusing such a file in the node, or any blank setting (`b5781ad`), would have kept stored configurations from opening. Every new
store passes through the set-up, so the question is asked there. A node cannot judge for itself, since a move's copy looks the same as a misplaced row.

The new compaction gave the old one's output for 100,000 random tokens.

**Scouts missed no change.** Their flags and layouts match the headers of 16.14, 17.10 and 18.6, and the records that they read
match the list in `decode.c`, of which only a later version was at hand. New tests on all three add 200 subtransactions
in a commit and in a prepared one, replication origins, `MERGE`, a page image in every record, a domain key, a tablespace, seven ways to
replace or remove a partition's file, and a record that a crash cut short. These were only reasoned through:

- A speculative insert that is taken back names a key too many, which costs a fill.
- Under a lower `wal_level` a record lacks the flag for its row or key, which ends the scout.
- Text keys are taken as stored. That is safe only because a database that is not `UTF8` is refused.
- A rewrite between reading the catalog and the starting point is passed over, but the file's number is in the fingerprint.

No fault was found by reading the guards' locks and permits, or the lineage of runs. `deadcode` found nothing unreachable.
What `duplicates` lists in the serving code is imports, enumerations that convert to each other, and nine lines of two cursors.

## Checked, and sound

Each has a test on real servers:

- Transaction ids wrapping around (by `pg_resetwal`), with a streamed, prepared transaction across the wrap.
- Flush positions at the end of a page and of a segment, for streams and for `freshet.token`.
- A replica that applies late and is re-pointed keeps its position. In the source, the receive LSN falls only at
  the receiver's first start on a timeline.
- Probes during a promotion, and a primary that crashes in the middle of a record, which drops no entry.
- A catalog vacuum without `hot_standby_feedback` ends a stream with 40001, and the next stream works.
- A replayed lock or an ended session costs one fill. A snapshot conflict itself was not provoked.
- With `hot_standby_feedback`, a slot that never confirms holds back no vacuum of a cached table.

Read, with no mismatch found: `Session.Commit` against pgx's errors, etcd's watches, compaction and leases, and
the RESP parser and greeting.

## Still weak

- A node whose own pause is hidden serves old entries until its next report, or for 1.9 s if it is cut off. Only
  a round trip for each read could tell. The keeper's check misses the first 50 ms of a pause.
- A rollback of a machine's memory keeps the postmaster's start time, and goes unnoticed without replicas.
- Some restores cost a session its write with no `LOST`: see [K4](bugs/K4.md).
- A `routing` that is stated wrongly is found only by `freshet doctor`, and only if its sample has a misplaced row.
