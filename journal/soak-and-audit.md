# Soaks and audits on real servers

**Problem.** The simulator checks the protocol against our own model of PostgreSQL, so it cannot find
what we misunderstood. [The audit](../test/audit/README.md) shares no code with the cache or the bench.

## What the audit found

| Finding | Options | Choice |
| --- | --- | --- |
| With asynchronous replicas, two promotions can pick one timeline number at one fork. Rows of the first were served for ever: 1,622 stale reads in one trial. | Ask for an archive; notice the second primary | Notice it, and start the shard over. |
| In the same history a node that had not yet noticed took a new write's token for reached, since the old log had passed that number. 563edfa failed 2 of 20 repeats of the trial. | Put the primary's run in every token; make every token wait for a proof; make them wait only until all members have followed the promotion | The last, which costs nothing in calm times. fadc3f3 failed 0 of 24. That alone is weak evidence, so a unit test holds the rule. |
| A lone primary's fill saw a commit with `synchronous_commit` off, beyond its flush position, and the session went back 5 ms later. | State an assumption; hold every such fill until its insert position is flushed; let only another fill settle such a token | The last. Holding would stall fills on any quiet database with unflushed WAL. The price is that strict reads of a lone server always read it. We first chose the assumption and dropped the trial, which was wrong. |
| An open write transaction pinned 184 MB of WAL in 90 s, without limit. | Require `max_slot_wal_keep_size`; drop the slot ourselves | Drop it. |

The second left a session whose write was lost between two such promotions with the surviving row and no `LOST`.
So tokens now name the primary's run after all: see [tokens](tokens.md).

`make audit` passed all 15 trials at fadc3f3 with seeds 6010 to 6013.

## Auditing scouts, shared gets and restores

The sandbox's `stream_delay` holds up scouts too, so no trial had ever been served by one. Stopping only the logical
WAL senders makes real lag. Since a trial can miss its subject and still pass, each now names what its record must show:
a scout, a shared get, a reported loss. That caught the first restore trial, which restored nothing.

| Finding | Evidence | Cause |
| --- | --- | --- |
| A move to an asynchronous shard lost its rows. | `async-moves`, seed 901, at b59e21e: 110 keys ended wrong in the database itself. | The new shard's primary died while `freshet.take` waited for its replicas, and the copy went with it. The mover repeated the take on the successor, as the manual allowed, and deleted the old rows. A take protects the copy only once it has returned. |
| In one Go multi-get, one key got `LOST` and another the surviving row. | One read in each of three trials' runs: `async-moves` with seeds 901 and 904, and `restore-solo` with 901. | Both were sent with one lost position, and only one reported it. Counting the call as told would have passed the record, but its caller may use that row, so the rule stays. |

The first looked like the cache serving absent rows, with 1,270 violations of `unwritten`. The rule `evidence`
showed that the database had lost them.

At 8854019, `make audit` passed all 25 trials with seed 82417, the upgrade from 2da6b6f included. The stalest answer
was 1.887 s behind. Of the trials that had failed before their fixes, `async-moves` and `restore-solo` passed with
seed 901, and `async-losses` with 71. **`async-moves` with seed 904 failed, for a new reason:**

| Finding | Evidence | Cause |
| --- | --- | --- |
| The sandbox's mover left an old row on the new shard. | Key 6 had a lost write's row for 50 ms after a move, until its next write: 2 violations of `strict`, and 1 each of `linearizable` and `read-your-writes`. | The mover finds changed rows by `xmin`. It copied the row, the old shard failed over and lost that write, and its successor gave the same transaction id to the key's last write. The samples show 3408 as the next id just before each of the two. So the last pass skipped the row, and the cache served what the new shard held. |

A test now makes that history, and fails without the fix: a row's version also names the server's run, so a failover
makes the next pass copy everything. Comparing the two shards' rows by hash would be as right, but would read every
moving row while its writers wait. The manual warns other movers.

At 855ee80, with that fix, `async-moves` ran once with seed 904 and passed, through 42 faults and 316 lost writes.
A seed does not fix the timing, so the test is the stronger evidence.
Beside it, `make audit` passed all 25 trials with seed 53171, the upgrade included. The stalest answer was 1.888 s behind.
At 09fd67a it passed all 25 with seed 88337, the upgrade included, and the stalest answer was 1.886 s behind.

## A second reading of the promises

One figure that clients get had no check: how long an answer stays within the bound. Only the binary protocol carries
it, and the Go client ignores it. The audit now has a client written from [protocol.md](../docs/protocol.md) alone, which
worked at the first try. A node edited to claim 1.9 s for every answer gave 11 violations of `freshness` in `streams-alone`.
Slots and WAL senders are now held to the figures that the manual asks an operator to spare.

The rule `false-loss` is weaker than its description was. A token's position may lie past its write, so once a record
has any lost write, the audit accepts `LOST` for every token. The simulator judges each report.

### Released Go clients and the new tokens

**Wrong guess: the client of 2da6b6f merges parts of different runs, and so drops one.** It takes the run for a timeline,
and never merges two of those. It would merge two timelines of one run, but a primary has only one in a run.

| Experiment at 8281c3b | Result |
| --- | --- |
| The simulator's clients merge with the old code: 21,000 seeds of restores, reused timelines, restarts and random faults | No violation. Of 21 million tokens, 6 million named two runs of a shard, and none gave a run a second timeline. |
| The old and new code merge the same tokens | 1,531 results had different parts. The 1,335 that we classified were all of tokens over 512 bytes, where the two may give up different logs' keys first. |
| The audit, built with the old client, seed 901: `quorum`, `reused-timeline`, both restores, `async-moves`, `async-losses` | 3,219 reports of a loss, and one `silent-loss`, in the last. |

That one is the old client's own fault, from the table above: one key of a multi-get got `LOST`, and another the surviving
row. The token was whole. So old clients carry the tokens safely, but only an upgrade gives them that fix.

### PostgreSQL 16 to 18

At 8281c3b, `go test ./...` passed on 16.14, with 486 tests and three skipped: one needs a browser, one is the simulator's largest, and one
needs a git checkout, in which it passed too. The tests of `scout` and `setup` passed on 16.14, 17.10 and 18.6, with a new seed.
A C program compared 102 of the scout's sizes, offsets and flags with each of those versions' headers, and found no difference.
Each of the 13 fuzz targets ran for 60 s on four cores, through 0.3 to 17 million inputs, and found nothing.

## Auditing large rows, floods, members and takes

Four changes after 6b06c55 would have escaped the audit. Its largest row was 16 KB, its busiest client made about 6,000 reads a
second, it never reloaded a file, and a fault fell between a move's copy and its take only by chance. Five trials now cover them.

| Trial | What shows that it can fail | What it does not show |
| --- | --- | --- |
| `large` | A node that resumes a half-sent row at the wrong offset: 148 of `bad-error` | TLS, where rows are copied as before. Only Redis readers are slow. |
| `flood` | A client that drops tokens on its second dispatcher: 63 of `read-your-writes` | That other keys stay fast |
| `members` | A node with no limit: 1,501 reads in a second, of 200 | A spare's arrival, since the sandbox has three servers a shard. We did not show that it notices a missing overlap of locks. |
| `take-async`, `take-quorum` | A take that accepts any copy: 958 violations in the first. The members' logs of both show the refused take. | A restore |

We tried a restore between copy and take, and gave it up. The sandbox's mover waits for a server that the sandbox started, and the
audit starts the restored one itself, so the move hung. `test/e2e/move_test.go` has that history.

The first flood stayed under 100,000 reads a second for most of its run, on eight busy cores. It now has small rows, and the record must show the rate.
The audit also took a reply that go-redis could not parse for a refusal. That is now a violation.

At ce79e34, `make audit` ran once, with seed 64109 and beside a soak, and passed all 30 trials, the upgrade from 6b06c55 included.
It checked 4.8 million answers and 244,901 acknowledged writes, through 455 faults. The stalest answer was 1.871 s behind.
Eight more steps failed, as steps that overlap may: four schema changes, two stops of decoders with no stream open, and two turns of `members`.
In those two a mark was refused as unsettled, while nodes were being cut off from etcd, and in one all five reloads were refused too.
A trial that passes deletes its logs, so we do not have the reloads' reasons.

[The runs on eight machines](scale.md#at-cc59226) were at cc59226. Since then only the set-up SQL had changed, to refuse a split of buckets under running nodes.

## The audit at 8af5b28

`make audit` ran once, with seed 918273 and beside the new trials below, on 14 busy cores. **It passed 29 of 30 trials.** It checked 3.4 million answers
and 159,150 acknowledged writes, through 464 faults, and found no wrong answer. The stalest was 1.861 s behind. Four overlapping steps could not run.

`crowd` failed the rule `evidence`: Porcupine did not decide key 0 in 30 s, nor in 100 s on the same record. That key had 11,494 strict reads, up to 86 at once,
and 411 writes, of which none overlapped. With the writes in one order no search is needed: give each read, in order of start, the earliest version
that the writes and reads finished before it allow. A throwaway check of that kind placed every read of both hot keys. That check [has since replaced the search](#the-direct-check-of-linearizability).

Six new trials cover what changed after 0d95e81. Each ran with the same seed, and four also ran on the program of cc59226.

| Trial | At 8af5b28 | At cc59226 |
| --- | --- | --- |
| `etcd-forgets-marks` | Passed | Marks fail with "another node wrote first"; 5,593 violations, with answers 6.9 s behind |
| `etcd-revives-marks` | Passed | Marks fail in the same way |
| `etcd-quorum` | **A node exits** | Not run |
| `all-out` | Passed | Passed, so it does not test the change |
| `refused-streams` | Passed | Passed, likewise |
| `pipelines` | Passed, with 94 pipelines of over 8,192 answers | Not run |

Outside the audit and without load, a node that started with a file that left every member out exited, and a single node refused to reload one.
Of two marks at once on a single node, exactly one was taken in each of 50 rounds.

A harsher `refused-streams` took every slot of the primary and of one replica for 35 s, and then of the primary and the other replica. In the first half both
keepers reached the lagging replica, where at cc59226 neither did. **The second half failed its check,** with one stream where it wanted two. The free replica had refused
that keeper until 17 s before, and [is tried again after a minute](../docs/guarantees.md#what-failures-cost), so the check asked for more than is promised.
No read was wrong. That version was not kept.

### A restore of etcd stops restarted nodes

A node that has restarted since the snapshot exits with "another running node has this name". The snapshot holds the liveness key of its earlier process,
and etcd renews that key's lease when it starts. `defendName` takes a key of another process, unless it is asking, for a rival that has won.
After a rolling restart, a restore thus stops every node at once, where the manual says that they go back to the snapshot's settings.

[The run on eight machines](scale.md#at-8af5b28) found it. `etcd-quorum` had lost a node in the same way and passed, since the record shows a dead node only as refusals.
It now looks for every node after the restore, and failed when it was run so. No answer was wrong in any of the three.

## The audit at fb2bf58

9016e53 makes a node ask for its name before it gives it up. `make audit` then ran once, with seed 918273 again, on 14 busy cores.
**33 of its 36 trials passed, `crowd` and `etcd-quorum` among them, and three could not start:** `operator`, `no-writers` and `take-quorum` found a port taken.
The audit's fixed ports depended on its process id, and in this run lay in the range from which sandboxes draw theirs at random. They now stay below it.
The three then ran once, with the same program and seed, and passed.

Together they checked 4.2 million answers and 201,495 acknowledged writes, through 504 faults, with no violation. The stalest answer was 1.876 s behind.
Four overlapping steps could not run. [The run on eight machines](scale.md#at-fb2bf58) had no wrong answer, but failed `retained-wal`.

### The direct check of linearizability

| Comparison with the search that it replaced | Result |
| --- | --- |
| 600,000 random histories of one key, with deletes, ties, and unknown, lost and overlapping writes | It rejected all 113,559 that the search rejected, and 29,965 more, which need the writes out of their order. It agreed on every history with an exhaustive search that keeps that order. |
| 6,000 changes of one read's row in the undecided `crowd` record | The same verdicts, 2,468 of them rejections. For the hot keys both got about 20 reads around the change. Given all reads, the direct check rejected 18 more. |
| That record unchanged | It passes. |
| 20 edits of the check | The tests noticed 17. One ignored a write's start, and now has a planted record. We think that the other two change no verdict: sorting reads by their end, and keeping lost writes. |

### Two processes can keep one name while etcd is slow

A test cut a node from etcd, started another with its name, and let the first return. Both reached etcd through a relay that added delay. Each row ran three times.

| Round trip to etcd, ms: first, second | Before 9016e53 | At fb2bf58 |
| --- | --- | --- |
| 0, 100, 200 or 250 for both; 400, 0 | The first fails | The first fails |
| 0, 400; 100, 350 | The first fails | The second fails |
| 350, 500 or 700 for both | The first fails within 5 s | **Neither fails in 30 s** |

`claimName` waits 300 ms for an objection. One that comes later, but before the asker's next write, makes that write fail with `errRaced`. `maintain` takes that
for no failure, and asks again, so the two go on writing the key in turn. No run ended with both failed. We did not test what clients see meanwhile.

## The audit at b0d69d1

Each trial ran once, with seed 918273, at most two at a time on each of three virtual machines of 8 cores. **35 of 36 passed, and `frozen-keepers` failed `senders`.**
They checked 4.9 million answers and 247,758 acknowledged writes, through 507 faults, and found no wrong answer. The stalest was 1.869 s behind.
Five overlapping steps could not run. [The run on eight machines](scale.md#at-b0d69d1) broke no rule, but lost a shard for 13 s with one replica frozen.

### The sandbox delivers abandoned connections

As a node's 75 s without the store ended, two replicas ran 12 and 11 WAL senders, and a primary 11. The limits are 10 and 8. Each was back within its limit at its next sample.
The sandbox's relay accepts connections during a partition, and forwards them all when it ends, even those that the node has long closed. We counted them with `log_connections`, once each:

| A node cut from the store for 75 s | Replication connections to a member when it ends |
| --- | --- |
| By the sandbox's relay | 36 probes on each of three members, within 0.2 s |
| By dropping packets between two machines | One probe and one stream |

So the fault is the sandbox's, and the rule fails only when a sample meets the burst. The rule stays, and since 4d4a558 the relay drops a connection
that was both begun and given up during a partition. Dropped packets do the same, since its handshake never ends. A throwaway test ran once on each relay:

| During a partition | Arrives, before | At 4d4a558 |
| --- | --- | --- |
| 36 connections are begun, and closed or reset | All | None |
| 5 are begun and kept | All | All |
| An older one is written to and closed | Its bytes and its close, afterwards | The same |

The relay still differs from a network in two ways, as before. A dial succeeds during a partition, so the client waits for an answer and not for the handshake.
And traffic resumes at once, without TCP's back-off.

### The new rule for retained WAL

The rule now forgets a member's earlier positions when its position goes back. The failed record of fb2bf58 passes it, with at most 23 s.

| Planted record | Old rule | New rule |
| --- | --- | --- |
| 20,000 random ones, with no restart | Rejects 10,942 | Rejects the same |
| That record's samples, with one slot held for 70 s or until the position goes back, in 144 ways | Rejects 130 | Rejects the same |
| A slot stands or creeps: with stalled replay, a gap in the samples, or a restart before or after | Fails | Fails at the same moment |
| A slot made during replay, 90 s back, catches up within 1 s or 55 s | Fails | Passes |
| That slot stays | Fails at once | Fails 61 s later |
| That slot catches up, but no sample saw the position go back | Fails | Fails, so a false alarm is still possible |
| A stuck slot survives a dip of the position every 50 s | Fails | Passes |

The rule assumes that no slot survives when a position goes back, and does not check it. Positions went back 14 times in the 36 trials and the two records of eight machines,
and no slot kept its position across any.

### One name, two processes

The test with slow etcd ran again, three times for each of the ten pairs of round trips up to 700 ms. In all 30 runs the first process failed, within 7.4 s, and the second went on.
With 1,000 ms for both, neither failed in 30 s, and nothing was written to etcd. We think that the first never connects within its 2 s, and so is in effect still cut off.

## The audit at 4d4a558

`make audit` ran once, with seed 918273, on 14 busy cores. **All 36 trials passed.** They checked 4.6 million answers and 224,608 acknowledged writes,
through 507 faults. The stalest answer was 1.887 s behind. Four overlapping steps could not run.

This run has both the change of the relay and [the fix for switches of segments](scale.md#a-switch-of-wal-segment-costs-a-healthy-replica). `frozen-keepers` had at most 5 senders on a member.
It had also passed with the old relay, so the count of connections above is the stronger evidence. The two trials of restores reported 1,694 losses, and no silent one.

## The audit at 1d6ce85

`make audit` ran once, with the new seed 470119, on 14 busy cores. **All 36 trials passed,** the upgrade from 6b06c55 included. They checked 4.3 million answers
and 210,307 acknowledged writes, through 500 faults. The stalest answer was 1.883 s behind, and no second exceeded an origin limit. Eight overlapping steps could not run:
five schema changes, two stops of decoders with no stream open, and a turn of `members` whose mark was refused as unsettled.

We also read the changes since 009a21c to keepers' offers, silent partners, changes of members and the client's refusals. We found no way for them to give a wrong answer,
exceed the origin limit, move both streams at once or open a scout. Two behaviours differ from the manual.

**A refused read of a large row can wait out its deadline.** The client waits 32 hedging delays for a silent holder, and on the connection for large rows
one delay is 103 ms. So the read ends only at its deadline, or when the connection is given up after 1 s of silence. A throwaway test froze one scripted holder
while the other refused. Every read ended with `ErrRefused`, after at most two gets to the refusing holder.

| First read after the freeze, with a deadline of 1 s | The rule of 009a21c | At 1d6ce85 |
| --- | --- | --- |
| A small row, once | 8 ms | 108 ms, as intended |
| A row of 100 KiB, after a small read has found the node silent, three times | 107 to 110 ms | 1 s |
| The same with no small read, once. Only the first connection marks a node as silent. | 1 s | 1 s |

**A keeper can hold both shares for about 10 s after its partner changes,** where the manual says about 2 s. The doubled wait starts again only once the keeper has been without a share,
so a new partner inherits the wait that an earlier one's untaken offers ran up. This is from reading alone.

The audit's README neither checks these promises nor lists them as unchecked:

| Promise | Tested in |
| --- | --- |
| The Go client's hedging and steering, no failed read in a rolling restart, and the middleware | The tests of the Go client |
| The monitor removes a wrong entry; Patroni and PgBouncer work | `test/e2e` |
| The memory limit; which tables are refused; rights over HTTP and the guards against browsers | The tests of `internal/cache/memory`, `internal/postgres/catalog` and `internal/node/admin` |
| Nodes keep nothing on disk; a member's connections do not grow with the nodes; no permit goes to an expired read; a sick shard never delays a healthy one | We found no test of their own. The bench reports figures for the second and the last. |

## The audit at 560daca

`make audit` ran once, with the new seed 662803, on 14 busy cores. **All 36 trials passed,** the upgrade included. They checked 4.5 million answers
and 220,507 acknowledged writes, through 495 faults. The stalest answer was 1.873 s behind, and no second exceeded an origin limit. Eight overlapping steps could not run:
five schema changes, two steps on decoders with no stream open, and a turn of `members` in which four reloads were refused.

The two findings of the audit at 1d6ce85 ended as follows.

- **The refused large row is fixed in part.** The client now judges silence by the main connection. Once a small read has found the node silent, the refusal came after 173 to 188 ms
  in three runs beside the audit, and the new test fails under the old rule. With no small read it still came after 1.2 s, three times, since a large read never marks a node as silent.
  So a client that asks a frozen node only for large rows waits out a deadline of 1 s, where the manual says about 100 ms. That costs time, and gives no wrong answer.
- **The keeper with both shares is unchanged,** and the manual now gives the 10 s, which is the longest wait between offers.

We also read bf63a51, on a partition from clients that overlaps a pause, and found no defect beyond the instant that [bench.md](bench.md) records.

The audit's README now lists the promises that it had left out. Four had no test. Each holds, and its new test passes on two cores and fails under a throwaway edit:

| Promise | Test | The edit that failed it | Not seen |
| --- | --- | --- | --- |
| Nothing on disk | `TestNodesKeepNothingOnDisk` | A node writes a temporary file as it stops | Paths outside its working, home, temporary and configuration directories |
| Connections do not grow with the nodes | `TestOnlyTheTwoKeepersConnectToAMemberHoweverManyNodesMiss` | Every node runs a keeper | How many each keeper opens |
| No permit for an expired read | `TestNoPermitGoesToAReadWhoseDeadlineHasPassed` | The grant ignores deadlines | The time that a want spends on its way, which the keeper adds to the deadline |
| A sick shard delays no healthy one | `TestASickShardDelaysNoReadOfAHealthyOne` | No entry is served while reads queue on another shard | Shared processors and locks, which virtual time lacks |

The last test's first draft failed its limit of 40 ms. So did a control with no fault (49 reads of 22,000, against 49 to 78 with one), so the test now fixes the model's latency at 0.1 ms
where it drew up to 2 ms, and keeps the limit. Late decoding was dropped as one of its faults, since the shard often refused nothing under it.

## Trials for the wrong answers of c2c423e

The audit had passed at c2c423e, which served rolled-back rows. Its load had savepoints, but none large enough, and it never met a writer that
was open across a set-up. Six trials now make those histories. Each was run once on that commit, with its Go client:

| Trial | Violations there |
| --- | --- |
| `open-writers` | 3 of `strict`, 3 of `staleness`, 2 of `linearizable` |
| `split-multi-gets` | 38 of `monotonic` |
| `endpoint` | 4,880 of `staleness`, 720 of `false-loss`, and five more rules |
| `savepoints` | 691 of `unwritten`, 87 of `recovery`, 56 of `linearizable` |
| `slips` | Every slip was accepted; 1,036 of `unwritten`, and seven more rules |
| `web` | 364 of `read-your-writes` |

Random faults had never made a session go backwards, since that needs one node to answer before a commit reaches the replicas, another
after it, and the first to hear nothing more. `split-multi-gets` dictates those steps, and leaves the verdict to the usual rules.

## What the audit and trials by hand found in the new code

| Finding | Seen by | Outcome |
| --- | --- | --- |
| A read that waited out its deadline while every node was down was not retryable, if a node came back just in time. The first fix scaled with the round trip, and failed again on a slow machine. | `upgrade`, then `quorum` and `nodes-alone` | A read that had 250 ms is never called hurried (b8bedf8). |
| After a change of password, redials kept the old one, silently. A moved address would then have gone unseen. | Counting failed logins in the server's log | Each connection asks for the password (699f69a). |
| 900 pipelines of misses starved a node's own proofs, and another client's hits were refused after 3 to 4.6 s. | Floods by hand | They take turns (eb1b6a6). The worst hit then took 0.28 s, or 1.5 s beside floods of `MGET`. |
| A primary listed our stream as a synchronous candidate for one sample after its list became `*`. No commit was acknowledged by it. | `any-standby` | The stream shows no flush position between confirmations (3245f63). |
| A primary ran 9 of our WAL senders, where the manual asked for 8. | `solo` | The manual and the doctor ask for 10, and the rule follows them. It leaves out redials, which may fail. |
| `bulk-unhedged.yaml` passed with one node frozen for a second. Its one client stayed with another node, and a minute's p99 hides a second. | A planted pause | It reads every node, and has a limit for each 10 s. The same pause now loses 0.49 s, and fails it. |

One `bad-error` at 7814645 has no proven cause: a bare deadline error after 601 ms. By the client's code it had then had the read for under 250 ms, so we
infer that the recorder's goroutine waited for a processor, on a machine with four times more work than cores. The recorder now takes that time from the client itself.

## The audit under Patroni, on eight machines

Three machines each held a member of two shards under Patroni (PostgreSQL 18.6, `ttl: 20`), and one of etcd 3.4.16. One shard was in strict synchronous mode with
`acks: quorum` and `copies: all`, and the other asynchronous with two copies. Each had its own tier of four nodes on four more machines, with Patroni's key, `auth`, 3 MB a node
and an origin limit of 300. One of those also ran `audit record -lingering 0.1 -web` for 480 s, and read its node's memory. The eighth changed the table every 12 s: a column added or
dropped, `REINDEX`, `VACUUM FULL`, or the table published anew.

| Second | Fault |
| --- | --- |
| 15 to 55 | In turn, a node is paused, loses power, is cut off from the store, and is not heard by the others |
| 60 to 92 | A store machine loses power, and returns with a disk from before. Meanwhile a node is paused. |
| 115 to 168 | Another is cut off from the other two, but not from the nodes or the writers. Then a switchover. |
| 188 to 260 | The third is paused, while a node loses power. Then a store machine loses power, and returns with an empty disk. |
| 275 to 316 | Two nodes do not hear the store. Then one store machine is not heard by the others, nor by three nodes. |
| 330 to 358 | Three nodes lose power together, and then all members and etcd do |
| 400 to 412 | A node has 60 ms of delay and 3% loss |

| Commit | Shard | Promotions | Answered | Refused or redirected | Acknowledged writes that the store lost | `LOST` | Stalest | Most origin reads in a second | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 850c488 | `quorum` | 5 | 648,841 | 48,720 | 0 of 19,832 | 0 | 1.78 s | 300 | 0 |
| 850c488 | asynchronous | 4 | 652,487 | 111,180 | 1,468 of 25,976 | 1,260 | 0.31 s | 300 | 0 |
| 08475b0 | `quorum` | 4 | 680,792 | 28,665 | **197** of 14,562 | 0 | 1.26 s | 300 | **3,840**, see below |
| 08475b0 | asynchronous | 4 | 575,310 | 111,195 | 126 of 16,381 | 696 | 1.33 s | 300 | 0 |

At 850c488 the old disk of the `quorum` shard had been a primary's. It forked from the log and never caught up, so that shard ran on two good members and a stray one from second 92, and
Patroni had no replica to switch over to. A slot there held 51 s of WAL, where the manual says 45 and the rule allows 60.
At 08475b0 the empty disk came first and the old one second, and the faults met other roles.

### The store broke its declaration, and sessions were not told

**The `quorum` record at 08475b0 failed.** It was not run again.

| Second | Event |
| --- | --- |
| 188 | The primary's machine is paused, with its Patroni and its member of etcd. |
| 210 | Patroni promotes the synchronous replica to timeline 4. It acknowledges writes, with the third member as its standby. |
| 216 | The machine wakes. Within a second the new primary finds that it has no leader key and demotes itself, and the old one holds the key. |
| 219 to 223 | Patroni rewinds to timeline 3. That erases 197 writes which two members had held. The nodes see a shorter log, drop all entries and serve what is left. |

We did not establish why the key went back, and it [happened twice more](#under-patroni-again). So strict synchronous mode does not by itself make `acks: quorum` true.

Under `quorum` the checker takes an erased write for one that never existed, so each read that saw one counts as wrong: 3,643 violations of nine rules, besides 197 of `evidence`.
We judged the same record again as that of a store that may lose writes. Every rule then held but one: **95 reads broke `silent-loss`.** Their sessions had made or seen an
erased write, and got the surviving row with no `LOST`, although their tokens named the abandoned timeline. Under `quorum` a node believes the declaration that a failover loses nothing. It had
evidence against that here.

Now a quorum speaks only for the timelines of the current history. A token of any other gets `LOST`, as it would from an asynchronous shard. So does one whose log a restore
ended before a later fork. We rejected reporting every position past a fork: a token is sampled after its commit, so each ordinary failover would raise false alarms.

Teaching the simulator this history (`TestLosses/a_failover_is_undone`) showed a second fault. A session wrote on the revived old primary, and a node that had yet to hear of that took the token's
position for reached, because the abandoned timeline had passed that number. It served the erased row. A position past a fork now waits for a new proof.

With other faults beside it, one seed in 3,000 found a third. A report that had been held up led a node back onto the abandoned timeline, with a proof that it had got since on the old one.
A node now returns there only if that timeline's primary has answered since, and takes onto a new timeline no proof that is newer than its primary's last answer.

## The audit at 08475b0

All 49 trials passed, with seed 21, those of etcd and of the upgrade from c2c423e included. They checked 7.3 million answers and 223,992 acknowledged writes, through 734 faults.
The stalest answer was 1.878 s behind. Fourteen overlapping steps could not run: thirteen schema changes that met a failing primary, and one turn of `members`.

## Can the audit fail?

It was run on builds that lack one safety rule each, on code up to 560daca.

| Flaw | Trial | Violations in one run |
| --- | --- | --- |
| `token` | `streams-alone` | 3,269 of `read-your-writes` |
| `horizon` | `streams-alone` | 184 of `staleness` |
| `fence` | `streams-alone` | 261, of five rules |
| `fork` | `async-losses` | 23, of four rules |
| `limit` | `no-writers` | `origin-limit`, on both shards |
| `scout-keys` | `scouts-alone` | 290, of four rules |
| `run` | `reused-timeline` | 32 of `silent-loss` |
| `run` | `restore-solo` | 43 of `silent-loss` and 1 of `read-your-writes` |
| `token` | `crowd` | 398 of `read-your-writes` |
| A client edited to share gets across tokens | `crowd` | 9 of `read-your-writes` |
| A client edited to share gets across modes | `crowd` | 104 of `strict` and 2 of `linearizable` |
| `limit` | `members` | `origin-limit`, on both shards |
| A node edited to resume a half-sent row at its start | `large` | 148 of `bad-error` |
| `freshet.take` edited to accept any copy | `take-async` | 958, of five rules |
| The program of cc59226, which misses a restore of etcd | `etcd-forgets-marks` | 5,593, of six rules |

Rules that guard narrower races are the simulator's to test: `scouts-schema` did not notice `scout-validation` in one run.

## The audit on eight machines

Three machines of 2 cores held two `quorum` shards of three members (PostgreSQL 18) and three members of etcd 3.7.4. Four
held a node each, with `auth`, 2 MB and a limit of 200. One ran `audit record -quorum -origin-limit 200 -seed SEED`.

The latest run was at b0d69d1, and has not been repeated on later code. It had two restores of etcd by `etcdutl snapshot restore`, five failovers, 20 marks, kills, restarts, pauses,
power losses (one of all nodes, one of all members), partitions in both directions and in one, 70 ms of added delay with 3% loss,
and stopped logical WAL senders, during which scouts ran. Every machine's wall clock moved by 1.5 s to 5 hours, either way, every
2 to 7 s. The moves were subtracted from the members' logs before `audit lookups`.

| Seed | Length | Failovers | Reads answered | Sent to another node | Otherwise refused | Stalest answer | Most origin reads in a second | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36187 | 319 s | 5 | 736,520 | 84,759 | 16,533 | 1.82 s | 199 | 0 |

No answer was wrong, and no node exited. **One shard refused almost every read for 13 s while only one of its replicas was frozen.** Its keepers had
stopped using the other, healthy replica at a switch of WAL segment. The likely cause is fixed in a780958, and has tests in `internal/keeper/proof`
and `internal/postgres/probe`. No rule limits refusals during faults.

Readers that stay with one node are redirected for the keys that it does not hold, and `audit check` counts that as refused.

Earlier runs showed two costs:

- PostgreSQL ends its WAL senders when a member's clock jumps ahead of their timeout. Streams start again, and a shard may refill.
- One frozen or isolated member of etcd puts every node out of touch with etcd for about 12 s. Reads go on.

[scale.md](scale.md#the-audit) has the fault plans and earlier runs.

## Soaks

`freshet bench workloads/soak.yaml --scale 0.15`: 31 minutes of random overlapping faults, 19,000 reads a
second, on one machine with 8 cores. Two seeds ran at 1366b28 and again at 2d36561. None had a violation,
and the origin peak was 559 of 600. Between 4.6 and 6.1% of reads were refused; the costliest faults
were those around the death of every node.

The two runs at 2d36561 had 219 and 201 faults. Medians, in the first and the last fifth of each:

| Measure | First run | Second run | Highest sample |
| --- | --- | --- | --- |
| A node's memory, MB | 96, 90 | 92, 96 | 145 |
| A node's goroutines | 58, 57 | 58, 59 | 90 |
| A member's slots | 1, 1 | 1, 1 | 3 |
| WAL that they retain, MB | 1.3, 1.8 | 1.1, 1.8 | 33 |

The faults kill every node every few minutes, so these runs could not show a slow leak in a node that stays up.
At 8281c3b a second run therefore left out `node_kill`, `node_restart` and `all_nodes_kill`. The two ran side by side,
on five cores each.

| Measure | Every kind of fault, seed 48117 | No node dies, seed 59203 |
| --- | --- | --- |
| Faults | 222 | 203 |
| Violations | 0 | 0 |
| Origin peak, of 600 | 600 | 600 |
| Absorbed; refused | 91.4%; 5.9% | 97.5%; 0.88% |
| A node's memory, MB: first fifth, last fifth, highest | 91, 88, 136 | 104, 105, 140 |
| A node's goroutines | 65, 65, 98 | 64, 64, 86 |
| A member's slots | 1, 1, 3 | 1, 1, 2 |
| WAL that they retain, MB | 0.3, 0.3, 26 | 0.7, 0.7, 32 |

The second run's costliest fault was a primary that was cut off for 11.6 s and not replaced: its shard lost 9.5 s of
traffic, and had no origin read for 10 s. The refusals said that proofs went on and the stream was behind, yet no scout opened. That is how a primary
lost in the middle of a WAL record looks, though the logs have no positions to prove it. Of that run's other 49 crashes, pauses
and cut-offs of a primary, 44 cost under 0.2 s and none over 2.2 s.

At e57a4e1, with the new store, seed 70919 had 210 faults of every kind, no violation and an origin peak of 599. It absorbed 95.0% and refused 3.0%.
Goroutines (65, 68), slots (1, 1) and retained WAL (1.2, 1.7 MB) were flat. A node's memory went from 75 to 93 MB, and at most to 127: it is now taken as rows
arrive, so it climbs after each cold start, of which the first fifth had two.
At cc59226, seed 81133 let no node die. It had 237 faults and no violation, and its peak was 600. By fifths, memory was 89, 96, 97, 98 and 99 MB
(at most 135), and goroutines 66 to 69. The earlier such run stayed at 104 to 105.

**Wrong guess: the last 3 MB were inserted rows.** A run of 20 minutes at 1d6ce85 (seed 92461, 132 faults) took heap profiles, and every store was full from minute 5.
A node's anonymous memory still went from 71 to 78 MB, with swings of 20 between samples, and its live heap from 9.2 to 10.9. That was in the peer links' encoders, each of which
keeps a buffer as large as its largest message (up to about 4 MB), and in the keepers' logs. Both are bounded, and the rest of the heap was flat. The profiler's own table
added 1.1 MB. About 2 MB is unaccounted for, and so short a run cannot rule out a slow leak. It had no violation, but **failed** its last limit, with a p99 of 20 ms
against 10. It had four processors, shared with the profiling, and the generator itself was 22 ms late for 1% of its calls.

## Faults on a slow machine

Of two tours at cc59226, one lost 0.50 to the deposed primaries and 3.00 to lag, and both lost 7 to the death of every node, where six earlier ones
had lost at most 0.13, 2.26 and 5.4. All shards were late in the same seconds, other tests shared the machine, and the nodes took 2.3 cores. To tell
that from a regression, those faults ran in three alternating pairs, beside a soak and a test run. The first two rows count the 17 s before the kill.

| `lost_s` | `6b06c55` | `cc59226` |
| --- | --- | --- |
| Deposed primary, worst shard | 0.25, 0.22, 0.26 | 0.23, 0.17, 0.13 |
| Lag | 2.52, 2.50, 2.61 | 2.61, 2.27, 2.28 |
| Every node killed | 7.1, 6.5, 6.7 | 7.2, 6.4, 5.8 |

So it was the machine. All six absorbed 95.4% or more in their last second, the 15th after the nodes' return; the two tours took 13 and 14 s.

## A measurement that told us little

Five runs of each file in `workloads/faults/` at 563edfa and scale 0.4, on 8-core virtual machines, had no
violation. But 32 of the 55 missed their file's p99 limit, and in the faults of one shard the other shards lost as
much as the one that was hit. We take that for busy hosts, and did not separate it from the tier's own cost.

## The audit at 035e942

All 49 trials ran with seed 22, one or two to a machine. 48 held. `endpoint` broke `false-loss` 107 times: a lone `url` was moved to a promoted standby, the store lost no acknowledged write, and sessions were told `LOST` all the same.
The guarantees allow that without a quorum, since a token may point past its write, but here [a fill's bound could be made tighter](caveats.md#sessions-that-were-told-of-a-loss-when-none-had-happened).

`TestNodesRefillAnEtcdThatLostItsData` failed once under `-race`, and passed 40 times afterwards. A node that had not yet seen the last mark [put its own records back](caveats.md#keepers-that-miss-a-change).

## The audit at 6185f3b

All 49 trials ran with seed 31, two at a time on machines of six cores. **`open-writers` failed, with 83 keys wrong for good,** and did so again in 2 of 15 repeats.
It had passed every earlier run. The members' logs showed a slot that was being made while the table was published, and plain SQL then showed
[a fault of PostgreSQL](caveats.md#ddl-while-a-slot-is-being-made). Our first script for it passed: the second transaction has to begin before the DDL. So one pass of a trial says little about a
narrow race, and later runs repeat the trials that have DDL.

Six trials were added for what had changed, and a rule that a column never leaves a session.

| Trial | What shows that it can fail |
| --- | --- |
| `young-slots` | 6185f3b: 8,011 of `staleness`, and five more rules |
| `undone-failover` | The flaw `undone`: 12 of `silent-loss`, and no `LOST` at all |
| `lone-primary` | The flaw `scout-keys`: 1 of `read-your-writes`. Under `quorum` it had no scout in one run, since the replicas vouch for the shard. |
| `open-schema` | 6185f3b: 4 of `bad-error`. A node woke from a pause, and said for good that a table was not published, 2.9 s after it was. |
| `half-shown` | Nothing. The flaw `half-shown` passed its one run, because the keeper hears the replicas. The simulator has that history. |
| `gates` | Nothing, but the record must show shed reads. |

### Under Patroni again

The eight machines of [the earlier run](#the-audit-under-patroni-on-eight-machines) had much the same faults in 420 s, and each store machine's pause lasted 28 s or more.

**Patroni undid a failover again,** in the second in which a paused machine woke with its member of etcd. Before 3.4.31 and 3.5.13, a leader of etcd that wakes
[revokes leases that its successor has renewed](https://github.com/etcd-io/etcd/issues/15247), and Patroni's key hangs on one. We took that for the cause, but [a later run](#the-audit-at-db13281) shows that it is not the only one. Judged as a `quorum` the record fails, since the store
lost 19 acknowledged writes. Judged as a store that may lose writes it keeps every rule, with 462 `LOST` where there had been 95 silent losses.

The asynchronous shard gave no wrong answer, but failed `recovery`. One member never came back from a failover, and three of the four nodes then restarted.
The shard refused all reads from then on, and `freshet status` said to repair that member or mark it out, as [the manual](../docs/patroni.md#patronis-settings) has it.
Its origin peak read 302 of 300, only in seconds that spanned two members. We had not set their clocks, and 4 ms between them would account for it. Later runs set the clocks, and
rebuild a member that stays down.

## The audit at 1e23d21

With slots made again after DDL, all 55 trials passed with seed 32, and so did 46 repeats of `open-writers` and 7 of `young-slots`. Two of 16 repeats of `open-schema` still had the lasting
error from a node that had just woken, which has since been made retryable.

Under Patroni, now with etcd 3.5.21 and clocks set, both origin peaks were 300 of 300 and no answer was wrong. **But both records failed `recovery`, since our faults broke the store for good.** The member with the
old disk never caught up, and we then emptied or paused the leader, so neither shard had a working primary at the end. The `quorum` record therefore has no final state, and was judged as if every write had survived.

**Wrong guess: a slot had held 86 s of WAL.** It held about a megabyte, on a replica that had no primary for over a minute. The rule `retained-wal` now leaves out the time in which the log stands still.

## The audit at db13281

All 55 trials passed with seed 33. On PostgreSQL 16, so did `internal/postgres` and `test/e2e`: 317 tests, and one skipped that needs a later release.
Under Patroni, with 440 s of faults, the asynchronous shard kept every rule: 498,514 answers, 136 lost writes, 456 `LOST`. Both origin peaks were 300 of 300.

**The `quorum` record failed, with 641 stale reads and seven more rules, because a replica was corrupt.** We had forced Patroni 3.0.2 to rebuild it while it was starting. Its old server lived on
beside the new directory, and after the next power loss the replica went on from the primary's position without the last 10 s of log. Plain SQL showed it: at one position it lacked 134 commits,
and 90 rows differed from the other two members'. Freshet filled from it, and served those rows. Without the later reads of the keys that were written in those seconds, the record has no wrong answer.
The monitor found mismatches, logged errors and dropped the table, but refills came from the same replica. **Nothing takes a member out of service for disagreeing with the others.**

A second run, of 255 s and with no forced rebuild, was clean on the asynchronous shard: 302,804 answers, and origin peaks of 299 and 300. **Its `quorum` record failed too, since Patroni undid a failover on etcd 3.5.21 as well.**
The primary's machine woke from a pause of 27 s, its Patroni 3.0.2 went on as the leader, and the others were rewound to it. The store lost 268 acknowledged writes, and sessions got 1,076 `LOST`.
The tier recovered. As a `quorum` that record breaks eleven rules, as any does whose store lost writes. We gave the machines back without the record, so it was **not** judged again as that of a store which may lose writes.
No `quorum` record under Patroni has therefore passed on this code. The trial `undone-failover` has the same history, and passes.
