# Bounding a node's memory as a whole

## The problem

`memory` limits a node's entries, and the manual advises 300 MB more for the process. Each client connection
was bounded by itself, at about 35 MB, and a node takes 10,000 of them. A thousand connections that each sent
twelve `MGET`s of 1,024 rows and never read took a node to 3 GB in 4 s.

## Options

| Option | Why not, or what it does |
| --- | --- |
| Smaller limits for each connection | 300 MB over 10,000 connections is 30 kB, less than one ordinary `MGET`. |
| Close the largest connection when the sum is too high, as Redis's `maxmemory-clients` does | Alone, it also closes honest readers of large rows whenever the network is slow, and they all redial. |
| Pause every connection when the sum is too high | Silent clients never give the memory back, so everyone else waits for them. |
| **A pool, of which each may take only as much as it leaves free** | One connection can have half. Many greedy ones converge on equal shares, and something is always left for small requests. |

The last is the rule by which switches share packet buffers. It needs no count of the connections, and costs a hit
nothing: replies up to 64 KiB never touch the pool. A larger one that does not fit gets `TRYAGAIN`.

Two things cannot be refused: input, and small replies. For those the second option is the backstop. And a refusal
helps nobody while silent clients sit on the pool, so connections that have held much for a second are closed,
but only after somebody was in fact refused.

| Of the 300 MB | MiB |
| --- | --- |
| Unfinished requests and unsent replies, with 128 KiB for each blocked socket's share of the kernel | 48 |
| Reads that wait | 32 |
| Rows that are being read from PostgreSQL ([TM2](bugs/TM2.md)) | 44 |
| The keepers' logs, and the queues to other nodes | 64 and 48 |

They are rarely all full together. Go's memory limit is 128 MiB (200 until [CI1](bugs/CI1.md)), or half above the live heap plus 40 MiB if that is more. It was first a quarter above.
At the real size the live heap reached 204 MB, the collector never stopped, and it took 45% of each node's time. Following the latest
size then let a burst's garbage raise the limit, and the test reached 323 MB, so it goes by the least of the last two seconds.

## What each change gained

The peak resident size of a node with 2 MB of rows, under 500 connections (`TestANodeStaysWithinItsMemoryWhateverItsClientsDo`).
One run each, on a busy 32-core machine. Each row includes those above it.

| Change | Twelve `MGET`s behind one miss | Unfinished 2 MB requests |
| --- | --- | --- |
| The pools alone | 1,978 MB | Over 300 |
| A closed connection drops its buffers | 853 | 358 |
| A borrowed workspace forgets the buffer that it lent | 1,135 | 369 |
| Evicted memory counts until it is freed; large idle buffers are dropped under pressure; Go's memory limit | 310 | 289 |
| Buffers grow by doubling; the pool is 48 MiB, not 64; the limit 200 MiB, not 220 | 235 to 270 | 235 to 270 |

Under a control group's cap of `memory` (256 MiB) plus 300 MB, with 1,000 connections and one well-behaved client reading beside them:

| | c2c423e | Now |
| --- | --- | --- |
| Replies are never read | The good client had no answer for 5 s, and gave up | 211 MB; its 1,001 reads were answered, the slowest in 267 ms |
| Requests never end | Killed for memory | 229 MB; its 1,158 reads were answered, the slowest in 58 ms |

## Wrong guesses

- **That the books were the memory.** The pool's sum was right from the start, and the process was still six times too large. The cache
  keeps a waiting read until its deadline, the read points to its connection, and so a closed connection's buffers stayed alive.
- **That the workspace's old buffer was the leak.** It was one, but fixing it changed nothing measurable.
- **Refunding a connection when it is evicted.** Its loop may be a long round away from closing it, and other loops spent the refund meanwhile.
- **Closing whoever holds much for a second.** Existing tests failed at once: one honest client with 16 MB of replies on a slow machine is no problem
  while nobody else wants the memory.

An idle TLS connection used to keep a buffer as large as the largest record that it had received, so about 3,000 could fill the pool. [TI1](bugs/TI1.md) frees it.
