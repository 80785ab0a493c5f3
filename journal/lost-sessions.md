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
| **While a request is open, stray reads are strict, and stray writes give all open requests the strict part** | Chosen for the rest. One counter does it, which a request compares whenever its token is taken. |

A stray read that is answered with a token counts as a write, or the user could go back. A finished session counts as none, since a socket keeps the context that opened it.

## What it costs

A process that mixes requests with steady writes outside any session has all of its users read strictly. Running those writes in `cache.session` ends that.

## What is left

A stray write's loss is not reported. And code that runs in a stranger's session while that is still open cannot be told from the stranger's own: it reads with the stranger's token.
Its user reads strictly afterwards if the response is ended there.
