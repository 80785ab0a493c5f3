# The Node.js package

## The problem

An independent tester (a model) followed the manual's recipe under Prisma. A plain `prisma.trip.update()` missed its own write in 296 of 300 tries, since it sends no `COMMIT` to hook.
Stock cluster clients also take [seconds](stock-clients.md) to leave a lost node.

All numbers here are from Node 20.20, on 32 cores that other work kept at a load of 50 to 130. Compare only within a row.

## Which protocol

| Option | Verdict |
|---|---|
| RESP through ioredis | Not built. Replies come in order, so a miss looks like a frozen node for up to 1 s, and no hedge can be quick. RESP also has no types and no clock. |
| The binary protocol, with placement worked out in the client | Not built. Each language would copy xxhash, the groups and the vote between topologies, and follow each change to them. |
| Each node sends the whole table of holders | Not built. With 32 nodes that is about 100 kB for each connection at each change. |
| **Each node says which slots it holds itself** | 128 bytes and the addresses. Nodes that disagree need no vote, since each speaks only for itself. |

Tokens stay opaque for the same reason: a node shortens them. The package builds only the strict part, and uses it for all that does not fit.

## What a read costs

`bench/main.ts cpu`: microseconds of the process's CPU for a read, with parsing. Rows have 400 bytes, and a few keys are far busier than the rest.
Each cell is the median of five rounds in turn, with their range. The rival is ioredis 6.2 with Valkey 9.1. Its automatic pipelining cost more in every row.

| Callers | Freshet | ioredis | Ratio | In a session | ioredis then | Ratio |
|---|---|---|---|---|---|---|
| 256 | 7.9 (7.6 to 9.5) | 10.9 (9.8 to 12.9) | 0.72 | 9.8 (9.7 to 10.3) | 13.1 (12.7 to 13.8) | 0.75 |
| 16 | 9.5 (9.3 to 9.6) | 14.2 (12.8 to 14.9) | 0.67 | 9.5 (9.0 to 10.2) | 13.9 (11.8 to 14.9) | 0.68 |
| 1 | 18.1 (16.5 to 19.3) | 22.6 (21.1 to 25.3) | 0.80 | 18.8 (17.1 to 20.5) | 24.5 (23.0 to 25.5) | 0.77 |
| 1, pausing 5 ms | 360 (257 to 422) | 327 (307 to 638) | 1.10 | 288 (246 to 409) | 238 (223 to 314) | 1.21 |

An earlier run gave 0.68 to 0.96 for the first three rows, and 0.88 and 1.20 for the last. So the target of 1.2 is met under load, and a nearly idle process sits at it, within the noise.
Such a process pays mostly for waking up. The bench flatters Freshet a little: its pings go on during ioredis's rounds, and once a session has run, Node 20's hooks slow ioredis's promises too.

That bench has since opened a cache only for its own rounds, and has nine. These are its ratios of medians, from three runs on cores that were mostly free:

| Callers | Plain | In a session |
|---|---|---|
| 256 | 0.42, 0.77, 0.45 | 0.53, 0.76, 0.48 |
| 16 | 0.49, 0.72, 0.50 | 0.53, 0.78, 0.52 |
| 1 | 1.12, 1.23, 1.20 | 1.22, 1.02, 1.08 |
| 1, pausing 5 ms | 1.25, 1.12, 1.20 | 1.17, 1.17, 1.10 |

So a lone caller is at the target, and in 3 of 12 figures just over it. Only the third run has the last two changes below. The second is of the same code as the first, and we do not know why its batches cost more.
A pausing caller's read costs 204 µs without the timer that finds a frozen node, and 313 with it. Node keeps its wake-up even for a cleared timer, which would explain the first change below.

| Change | Gain by itself |
|---|---|
| Stopping the sweep's timer when no read waits (e20274b7, dropped) | 293 to 284 µs at 5 ms apart, and 536 to 505 at 20 ms, but 19.3 to 20.1 with no pause. That is within the noise. |
| Reusing one timer (not kept) | 311 to 304 µs at 5 ms apart, which is within the noise. |
| No sweep when the timer finds nothing waiting | 313 to 311 µs, likewise. |
| An idle link writes on the next tick, and not at the end of the loop's turn | 304 to 288 µs. |
| No stack in a retryable error | 200,000 reads in one tick were shed in 3.1 s, and not 7.9. Nearly all still fail, since making them takes longer than their deadline. |
| `AsyncLocalStorage.run` in place of `AsyncResource.bind`, and no copy of a plain string's query | A wrapped `SELECT` in a session cost 251 µs against 93 unwrapped, and now 129 against 88. |

### A stricter measure, and two cuts

In one process, ioredis pays for a session's promise hooks too. So an independent tester (a model) gave each installed client a process of its own, and had them take turns.
A lone caller in a session then cost 1.43 times ioredis's CPU in the first run, at a load of 147. Two processes with the same code differed by up to 0.3, so each variant below has five or six.
Each cell is the mean ratio to ioredis of a lone caller, plain and in a session.

| Variant | Load 145, 70 turns | Load 161, 60 turns | Load 145, 25 turns |
|---|---|---|---|
| Before | 1.01, 0.98 | 0.99, 1.10 | 1.11, 1.23 |
| The next sweep comes in 4 ms, not 2, if no get is over 1 ms old | 0.98, 1.00 | 0.89, 1.00 | 1.06, 1.19 |
| A get is written at once, if the last write left only one waiting | 0.87, 0.93 | 0.92, 1.00 | 1.13, 1.24 |
| **Both** | | 0.87, 0.94 | 1.03, 1.05 |

Each gains about 0.05 by itself, which is no more than one run's noise, but both together were lower in every run. With no timer at all, the ratio fell by 0.1 to 0.2. The rest of the profile is flat, and half of it is the kernel.
The first cut leaves the longest wait for a hedge at about 5 ms. The second costs a crowd of reads one more packet when it follows a lone read, though never a multi-get.

At real-time priority, which stood in for free cores, four processes of each gave these ratios:

| Callers | 1 | 3 | 16 | 1 in a session | 3 in a session | 1 in a session, pausing 5 ms |
|---|---|---|---|---|---|---|
| Before | 1.01 | 0.90 | 0.45 | 0.90 | 0.88 | 1.00 |
| After | 0.96 | 0.86 | 0.46 | 0.83 | 0.85 | 1.03 |

Two later runs of the first method had at most 1.15 (at a load of 109) and 1.08 (real-time) over all eight cells. None of these runs had an idle machine.

## What a lost node costs

`bench/main.ts faults`: `lost_s` at 5,000 reads a second, when the node of the client's own zone is struck, of three. One run each, and no read failed.

| Copies | No fault | Frozen | Killed | Cut off from all but clients | Restarted |
|---|---|---|---|---|---|
| all | 0.001 | 0.024 | 0.033 | 0.042 | 0.011 |
| 2 | 0.049 | 0.058 | 0.009 | 0.019 | 0.025 |

On mostly free cores, a frozen or a killed node cost at most 0.002 with either number of copies.
A node that ran a tenth of the time cost 0.031 to 0.074 in three runs. With the Go client's [probation](slow-nodes.md) it cost 0.005 to 0.010 in four.

The Go client also spreads its load and paces itself. The package does neither, so a few processes can load the groups unevenly.

## Which statements need a token

PostgreSQL does not tell a client whether a statement wrote.

| Option | Verdict |
|---|---|
| Go by the command's tag | Misses `SELECT put(...)` and a `WITH` that writes. |
| A token after every statement | An upsert took 4.4 ms, and 12.8 with its token. Every `SELECT` would pay that. |
| The strict part after every `SELECT` | Most sessions would always read strictly, and go to the origin whenever a stream lags. |
| **A token unless the text plainly only reads** | It misses only a view or an operator that writes. |

A failed query aborts an open transaction, so the token is asked for only on an idle connection with nothing queued. The pool fails its query when the connection dies,
which turned a token's failure into the committed statement's. So the result is delivered just before that event.

## Prisma's batching

Prisma 7.10 runs all `$transaction([...])` calls of one tick in the context of the first caller. Reads that share a packet resume in one tick, so that is common.

| Option | Verdict |
|---|---|
| Trust the statement's context | It fails the test in which ten writing sessions start in one tick. |
| Give every open session each token | Not built. Under a late stream, every read of a busy process would go to the origin. |
| A second wrapper, for Prisma's client | Not built. Whoever forgot it would get stale reads in silence. |
| **Give the token to each session that the result wakes** | V8's promise hook is on only until the promise jobs have run out. It works on Node 20 and 24. |

Two guesses were wrong. The first was that only a `COMMIT` needs this, but a batch of one has no transaction. The second was that nobody else runs in that moment.
The socket's context is that of whoever opened it, and the pool hands the connection to its next user at once. Both gave tokens to sessions that had only read.
A third was that an extra token is harmless. It [carries another user's lost write](bugs/prisma-strangers.md), so now only the session in which Prisma's request resumes keeps the token.

Drizzle 0.45 needs nothing. With the stream 1 s late, its update, `returning` and transaction each missed 0 of 100 own writes, and 100 of 100 unwrapped.

## Snapshots and watches

A node does a snapshot's rounds, so a package only joins keys and splits rows. With a multi-get and plain reads in their place, the tests saw a torn snapshot and a read that went back, at once.

| Question | Choice | Not built, and why |
|---|---|---|
| How does an iterator report an error that does not end it? | It yields an update, whose `row` throws the error. | An empty `row` would let a lapse pass for an absent row. A callback for errors would be forgotten. |
| Which connections? | A second set, opened at the first watch | On the reads' own, a read would wait behind watches' rows. In Python, a blocked watcher would also poll 500 times a second for all readers. |
| What does a slow user get? | The latest state, judged when it is taken | A queue would grow, and give rows that are no longer current. |

A watch that loses its node stays current until its last lease ends, which hides a killed node altogether. Our first version gave that grace to a watch that one reply both covered and refused, though no lease had covered it.

`bench/main.ts watches 2` and Python's `check measure watches 2` watch 2,000 rows, and check each write 2 s after its acknowledgement. In one run each, at a load of about 90, **none of 17,515 writes was missed.**

| The nearest node | Node.js: p50, p99 in ms | Longest lapse, ms | Python: p50, p99 | Longest lapse |
|---|---|---|---|---|
| Well | 16, 37 | None | 16, 35 | None |
| Frozen | 17, 1,438 | 139 | 17, 1,453 | 116 |
| Killed | 16, 114 | None | 16, 36 | None |
| Running a tenth of the time | 23, 110 | None | 23, 112 | None |
| Cut off from all but clients | 17, 1,885 | 1,058 | | |
| Well, but the stream is 5 s late | 257, 1,285 | None | 203, 1,408 | 102 |

A watch does not leave a slow node, nor return to a node that it has left. The bench's first version therefore struck a node that had no watches left.

## Checked from outside

An independent tester (a model) packed both packages, installed them elsewhere, and used them from the manual.

**Statements.** 78 Node.js and 75 Python cases passed. Most run once unwrapped and once wrapped while the stream is 1 s late, and must give equal results and see their write. Unwrapped, 101 of them missed it.
They include `lastval`, `COPY`, cursors, pipelines, weak commits, PgBouncer, Drizzle and SQLAlchemy. Only `getMany` failed at first, with a `TypeError` for keys that were no array.
Reading the wrapper found two bugs that no run had shown: [a cancelled token](bugs/node-cancelled-token.md) and [a ticket's timeout](bugs/node-late-ticket.md).

**A record.** Sessions ran in Node.js, Python threads and Python tasks. They wrote through node-postgres, Prisma, psycopg and Django in 24 ways, and made every kind of read. Their calls overlapped, and 8% went to the other language's service by header.
Triggers copied each write to a second row, a list and a log. So the final log says which writes survived, and each answer names its write. A checker judged the calls' times, all on one clock, by 24 rules.

| Faults | Runs | Writes | Lost | Reads | Watch updates | Wrong answers |
|---|---|---|---|---|---|---|
| Nodes killed, frozen, cut off, and restarted with current, old and empty `data_dir`s; late and cut streams; frozen applications; tickets off | 3 | 18,748 | 0 | 194,194 | 48,067 | 0 |
| A quorum's failovers; members, zones and etcd killed and frozen | 3 | 17,100 | 0 | 225,632 | 44,795 | 0 |
| Asynchronous failovers, with the replicas held back first (one run on Node 24) | 5 | 31,843 | 1,191 | 327,742 | 71,716 | 0 |

The load was 130 to 270 on 32 cores. One run broke the rule that no write fails: three of Prisma's first transactions outlasted its own 2 s wait for a connection. The application then got a longer wait.
A watch's lateness is excused by its own process's stalls, as the promise allows. Origin protection was not checked, and there was no upgrade, since the packages refuse nodes of 0.5.

The checker can fail. With no wrapper, and plain reads in place of the others, it found 498 to 1,204 violations in 23 s. Nodes with the planted flaw `horizon` broke the 2 s bound 127 times. Events that were spoiled on purpose broke each of the 24 rules.

**A lost node.** At 5,000 reads a second and real-time priority, a frozen or killed nearest node cost a `lost_s` of at most 0.013 in eight figures, with either number of copies. No read failed.
At lower priorities the same faults showed 0.07 to 1.5, and calm times 0.04 to 2.3, which measures only the machine.

## Left out

The Go middleware notes each reported loss in the token, so that overlapping requests do not bring it back. The package passes those notes on, but makes and applies none, since that needs a token's insides.
So a caller whose requests overlap can hear of one loss several times.
