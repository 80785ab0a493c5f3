# The Python package

## The problem

An independent tester (a model) had to write the session, the token's hook and the middleware by hand. With redis-py, one refusal blocked a worker for 16 s and lost its reason.
The package takes its protocol, hedging, sessions and headers from [the Node.js package](node-package.md). Two things are Python's own: who polls the sockets, and where psycopg is hooked.

All numbers are from Python 3.13, on 32 cores that other work kept at a load of 50 to 140. Compare only within a row.

## Who polls the sockets

Blocking threads and event loops must both hedge within milliseconds, with the rules written once. Costs are microseconds of the process's CPU for a read: the median of five rounds in turn, and their range.

| Option | 1 thread | 16 threads | Verdict |
|---|---|---|---|
| A connection for each thread, as in redis-py | | | Not built. No packet is shared, and each thread must find a frozen node for itself. |
| One client for threads, and one for each event loop | | | Not built. Django under WSGI makes a loop for each async view, which would dial every node. |
| A background thread polls, and wakes each caller | 70 (68 to 73) | 62 (53 to 89) | Measured by making every caller a follower of such a thread, so there is no commit. |
| **A waiting caller polls for all** | 52 (48 to 80) | 50 (50 to 55) | One thread leads, and hands over when its read ends. A loop watches the selector's own descriptor. |

A read is a generator that yields its gets, so the blocking and asyncio calls differ by one `await`. A background thread only redials and pings.
The price: if threads and a loop read at once, the loop may take the leader's answer, which the leader then notices up to 2 ms late.

| Change | Gain by itself |
|---|---|
| While a link owes a reply, threads' gets gather for its next packet | 57 (53 to 64) to 50 (50 to 55) with 16 threads. Such a get waits up to one round trip more. |
| A loop's first get goes at once, and the others at the end of its turn | 33 (32 to 36) to 24 (23 to 25) with 64 tasks |
| The wrapper remembers what it found in 512 statements' texts | A `SELECT` in a session cost 100, and now 71, against 55 unwrapped. |

## What a read costs

`check measure cpu`, with parsing. Rows have 400 bytes, and a few keys are far busier than the rest. The rival is redis-py 7.4 with hiredis, from Valkey.
Each cell has the medians of five rounds in turn, from two runs.

| Callers | Freshet | In a session | redis-py | Highest ratio of medians | Worst round |
|---|---|---|---|---|---|
| 1 thread | 52, 39 | 56, 43 | 57, 48 | 0.97 | 1.15 |
| 16 threads | 59, 95 | 64, 107 | 76, 178 | 0.84 | 0.99 |
| 1 thread, pausing 5 ms | 315, 281 | 308, 276 | 344, 299 | 0.94 | 2.75 |
| 1 task | 71, 70 | 91, 70 | 135, 120 | 0.67 | 0.90 |
| 64 tasks | 29, 25 | 34, 29 | 115, 91 | 0.32 | 0.34 |
| 1 task, pausing 5 ms | 504, 524 | 533, 518 | 569, 527 | 0.99 | 1.15 |

So the medians meet the target of 1.2. A pausing round has only about 110 reads, and pays mostly for waking up. The bench flattered Freshet a little, since its pings went on during redis-py's rounds.
Without that, and on cores that were mostly free, the rows' ratios in a session were 1.17, 0.73, 0.96, 0.74, 0.39 and 1.02.

## What a lost node costs

`check measure faults COPIES`: 1,000 reads a second, with three nodes, of which the nearest is struck. It counts until 10 s after the fault's end.
On the crowded machine, runs with no fault lost up to 2.2 s, which proved nothing. These `lost_s` are from cores that were mostly free, with `copies: all` and then 2. No read failed.

| Callers | No fault | Frozen | Killed | Slow, before probation | Slow, with it |
|---|---|---|---|---|---|
| Tasks | 0; 0 | 0; 0 | 0; 0 | 0.052, 0.008; 0.224 | 0, 0; 0, 0 |
| Threads | 0; 0.005 | 0.003; 0 | 0.002; 0 | 0.130, 0.083; 0.477 | 0.002, 0; 0, 0 |

A slow node ran a tenth of the time for 12 s. The [probation](slow-nodes.md) is the Go client's, but with the usual three pings a second.

## Where psycopg is hooked

| Option | Verdict |
|---|---|
| A proxy for the connection and its cursors | Not built. Frameworks check types, and make cursors of their own classes. |
| Subclasses, and `cursor_factory` | Not built. Django sets its own factory, and `execute`, `executemany`, `stream`, `copy`, transactions and pipelines would each need a blocking and an async copy. |
| Django's `execute_wrapper` and `on_commit` | Not built. They serve only Django, and miss what uses the driver's cursor directly. |
| **The connection's `wait` method** | Every operation passes through it as a generator, blocking or not, with the connection's lock held for statements and commits. libpq says whether a transaction is open. |

The hook tells operations apart by private names. An unknown one counts as a write that may commit, so a rename costs only tokens and strict reads.
The tests passed with psycopg 3.2.3, 3.2.5 and 3.3.3, Python 3.10, 3.13 and 3.14, and Django 5.2 and 6. With no token given, all 32 tests of own writes failed.

Wrong guesses, and traps:

- I assumed that psycopg resumes a waiting generator ten times a second, so that the token's query could watch its own deadline. A test of a late token hung, and the wrapper now waits for its query itself.
- After a pipeline, which `executemany` uses, psycopg leaves pipeline mode. libpq refuses that while a late token's query runs, so a committed write raised an error (8cec1de9). The wrapper now leaves the mode for psycopg.
- Django restores autocommit after each `atomic` block, and `with connection` commits again. On a connection that died during the token, either would report the commit as failed. The wrapper skips those calls, until a real statement finds the connection dead.
- A late token's query is left running. A cancel request could hit the application's next statement instead.

## Tried once, with the stream 1 s late

| Path | Stale own reads |
|---|---|
| SQLAlchemy 2.1's ORM, unwrapped | 300 of 300 |
| The same, wrapped, with and without `AUTOCOMMIT` | 0 of 300 each |
| A bare `fetch` to Django: a write, and its redirect to a read | 200 of 200 |
| The browser's script, under Node.js, and Go's `Transport` | 0 of 200 each |
| A Python write, and `outgoing` to Go's middleware | 0 of 200 |

## Checked from outside

An independent tester (a model) [recorded both packages under faults](node-package.md#checked-from-outside), and found no bug in this one. The manual's line for SQLAlchemy failed on an async engine, whose `record.driver_connection` must be wrapped.

**CPU.** Each installed client had a process of its own, and they took nine turns of 0.4 s. These are ratios of medians to redis-py with hiredis, in a session. The third run had real-time priority, which stood in for free cores.

| Load | 16 threads | 1 thread | 1 thread, pausing 5 ms | 64 tasks | 1 task | 1 task, pausing |
|---|---|---|---|---|---|---|
| 147 | 0.64 | 0.85 | 0.98 | 0.25 | 0.69 | 1.03 |
| 109 | 0.56 | 0.80 | 0.96 | 0.27 | 0.78 | 0.98 |
| 173 | 0.63 | 1.11 | 0.96 | 0.21 | 0.91 | 1.05 |

**A lost node.** `lost_s` over 12 s at 1,000 reads a second, when the nearest node is struck for 5 s. Each cell has two runs with `copies: all` and then two with 2, at real-time priority and a load of 80 to 190. No read failed.

| Callers | No fault | Frozen | Killed |
|---|---|---|---|
| Tasks | 0, 0; 0.028, 0 | 0, 0; 0, 0.001 | 0.003, 0; 0, 0 |
| 32 threads | 0, 0.011; 0.677, 0.005 | 0.007, 0.011; 0, 0.074 | 0.181, 0.020; 0, 0 |

One figure is over the target of 0.1. Of its 181 late reads, 56 came within a second of the kill, and the rest after the node was back.
Threads take longer than tasks to catch up after a stall of the machine, and at ordinary priority they lost up to 11 s, with or without a fault. We suspected the package's lock.
But side by side for 8 s with no fault, it lost 0.7 to 1.1 s, and redis-py 1.1 to 1.7.

Three more rounds, each with both numbers of copies, had a virtual machine to themselves. Threads' losses followed its host's load, with or without a fault. No read failed.

| The machine waited for its host, s | Threads: no fault; frozen; killed | Tasks, at most | Node.js, at most |
|---|---|---|---|
| 72 | 0.88, 0.92; 0.86, 0.83; 0.11, 0.09 | 0.014 | 0.015 |
| 47 | 0.43, 0.21; 0.09, 0.05; 0, 0 | 0.001 | 0.015 |
| 0.2 | All 0 | 0 | 0.004 |
