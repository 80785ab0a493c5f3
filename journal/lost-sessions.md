# Code that has lost its session

## The problem

In Node.js a session follows the async context. Queues, session stores and clients with callbacks run code in the context of an earlier caller, or in none, and [users then missed their writes in silence](bugs/J814.md).
We cannot list such libraries. Nor can the package tell code that has lost its session from a job that never had one.

| Option | Verdict |
| --- | --- |
| Fail a read or write that has no session | It would stop the background jobs of programs that follow release 0.6's manual, and a wrapped write must not fail. |
| Restore the session when the request's fields are touched, with `enterWith` | Not built. The session would leak into the rest of the stranger's callback. |
| Give a stray write's token to all open requests | They would be told of its loss. |
| **Run each of Express's layers in its request's session** | Chosen. It is exact, but only for Express, and only until a handler calls such a library. |
| **While a session is open, stray reads are strict, and stray writes give all open sessions the strict part** | Chosen for the rest. One counter does it, which a session compares whenever its token is taken. At first only requests counted, which [left jobs out](bugs/J904.md). |
| **Give the strict part to each other session that a write's result wakes** | Chosen for a queue that runs a write in a stranger's open session. V8's promise hook is on until the promise jobs have run out, and only while another session is open. |

A stray read that is answered with a token counts as a write, or the user could go back. A finished session counts as none, since a socket keeps the context that opened it.
A stray read is [refused while an open request has a lost write](bugs/J903.md).

## What it costs

A process that mixes sessions with steady work outside any has most of its reads be strict. Running that work in `cache.session` ends that.

## What is left

A stray write's loss is not reported. And code that runs in a stranger's session while that is still open cannot be told from the stranger's own: it reads with the stranger's token.
Its user reads strictly afterwards only if the write's result wakes it at once, or if the response is ended there.
To follow every promise from one session into another would need a hook that is always on. We did not build that. A test in clients/node/test/http-rules.test.ts shows the read, and is expected to fail.
