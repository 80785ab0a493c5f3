# A review of the serving path

`edge`, `reactor`, `resp`, `socket` and `store` were read line by line at 0d95e81. The reading found no way to a
wrong, torn, misordered or stale answer, no use of a row outside its lock, and no leak of a descriptor or a goroutine.

## Found and fixed

Each had a test that failed first.

| Fault | Evidence | Fix |
| --- | --- | --- |
| A park cost time for every client. It added one epoll instance to another, and Linux then visits every socket within. A node on one processor parks for each sleep, and others when idle. | A park took 6 µs with no client, 138 µs with 1,000 and 1.7 ms with 9,000. | Nest once, and mute. |
| Reads that had their answers but queued behind a waiting one did not count against the 8,192. Only their keys and rows were charged, and not the several hundred bytes that each holds. | 17,001 were queued, and the pipeline went on. | A read counts until it is written out. |
| A client that read slowly was closed as stalled. Linux reports room only once a third of the send buffer is free, and that buffer grows to 4 MB. | A client that read 160 KB a second was closed within 7 s. | Housekeeping has blocked links try a write. Outside the loops nothing changed. |

The store also had two ways to prefetch. Lone requests used both, and hashed each key twice. They now share one `Batch`.

Server CPU in µs a hit, from `test/hitcost` on one core: medians and ranges of seven alternating runs. The machine was
busy (load average about 30), so only the first row shows a difference.

| Load | Before | After |
| --- | --- | --- |
| 4,000 reads a second over 4,000 connections | 214 (207 to 223) | 39 (29 to 41) |
| Depth 1 | 7.8 (6.9 to 9.7) | 7.4 (6.7 to 9.3) |
| 30,000 a second, 4 at a time | 7.6 (6.4 to 8.1) | 6.9 (6.2 to 7.7) |
| Depth 64 | 0.38 (0.35 to 0.60) | 0.48 (0.36 to 0.61) |
| Depth 64 again, eleven runs | 0.36 (0.33 to 0.49) | 0.41 (0.28 to 0.49) |

The medians at depth 64 were worse both times, so it ran once more: 41 runs over 100,000 keys, on a quieter machine,
gave 0.300 before and 0.298 after.

## The soak's memory

A node in [a soak](soak-and-audit.md#soaks) had 89, 96, 97, 98 and 99 MB by fifths. We gave a store alone an approximation
of one node's rows, within the same 38 MB. It had 24 MB resident in the middle of the first fifth, and 37 in each later one.
So cold rows filling the store can account for the first step. The last 3 MB are still unexplained, and if the
approximation holds they are not rows, because the store is full by then.

## Left alone

- Memory is bounded for each connection, at some tens of MiB, and not for all together.
- A pooled workspace keeps the buffer of its largest reply for as long as it stays in use.
- A read that waits on its loop does not notice a deadline that another goroutine sets. No caller does that: they close the socket.
- `PING` ignores further arguments, and a request of `*-1` is a protocol error. Redis refuses the first and skips the second.
