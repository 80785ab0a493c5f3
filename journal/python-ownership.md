# Python: who owns a connection

## The problem

An independent tester (a model) ran the package under gevent, forks and signal handlers that raise. It gave [another key's row](bugs/Y815.md), [stopped for good](bugs/Y801.md), [hung](bugs/Y803.md) and [emptied a session](bugs/Y802.md).
The dispatcher had assumed that what it begins under its lock ends, and in the same process. In Python neither holds.

## Options

| Option | Verdict |
| --- | --- |
| Make each step safe to interrupt | Not built. A `finally` can be interrupted too, and each later change would have to be argued anew. |
| Do all I/O in a thread of ours, where no handler runs | Not built. It [costs a read a third more](python-package.md#who-polls-the-sockets), and under gevent that thread is a greenlet, which gets signals and survives forks. |
| Block signals under the lock | Not built. Python runs a handler in the main thread whichever thread took the signal. |
| **Never repair: retire and start again** | Chosen. |

An `Owner` has the process id, the lock and the sockets. Any exception under its lock retires it, as does a handler that calls in while its own thread is there. In another process it counts as retired.
Reads then go again through a new one, and watches begin again from their last token. So forks, signals and `close` take one path.

Two things must outlast an owner: sessions, and what is known of nodes' clocks. Each is an immutable value in a `Cell`, which changes in one step and has no lock.

## What went wrong on the way

- `threading.Thread.start` waits on an event, which yields to greenlets and can be left locked. The package uses `_thread`. But that wait had also been a brake: 3,000 watches in one session then started 3,300 threads to shorten its token. Now one caller at a time does that.
- Gevent's selector keeps its watchers running after `select` returns, and breaks if it is closed while a greenlet waits in it. So its sockets are unregistered, and it is never closed.
- A handler's `TimeoutError` [cannot be told from a socket's by its class](bugs/Y813.md).

An exception that a handler raises inside asyncio's or a greenlet hub's own code is beyond the package.

## Cost

Microseconds of processor time, in three runs of each version in turn, with Python 3.13 and psycopg 3.2.3. Other work kept the 8 cores at a load above 100, so the client's figures are rough.

| | Release 0.6 | Now |
| --- | --- | --- |
| A hit | 39, 46, 60 | 73, 60, 48 |
| A hit in a session | 54, 47, 67 | 113, 91, 71 |
| An `UPDATE` and its commit in a session: client | 798, 1,022, 707 | 1,273, 969, 969 |
| The same: backend | 1,056, 1,245, 996 | 2,039, 1,596, 1,458 |
| A `SELECT` and its commit in a session: client | 269, 276, 154 | 315, 465, 243 |
| The same: backend | 99, 106, 73 | 150, 201, 125 |

A write takes as many round trips as before. Its ticket's query now also [asks whether logged rows were written](bugs/J809.md), which is the only new work for its backend, and has since [become cheaper](python-cancelling.md#the-tickets-survey).
A session's transaction that only reads, and commits, takes [one round trip more](bugs/uescape-call.md).
