# The network loop

## Problem

A hit costs a few hundred nanoseconds, and getting a batch in and out of a socket costs several
microseconds. A node's usual load is not a saturating benchmark but some 30,000 reads a second in
small batches, where threads sleep between batches and waking them is most of the cost.

## Options

The protocol state (`edge.session`) does no I/O, so the same code ran under each of these. Commit
b22288d has them all, selected by the environment variable `EDGE`.

| Option | How it waits |
| --- | --- |
| net | A goroutine for each connection, in `net.Conn.Read`. |
| parked | Level-triggered epoll loops, whose epoll descriptors wait in the runtime's poller. |
| kernel | The same loops asleep in `epoll_wait`, with raw reads and writes. |
| kernel, yielding | The same, calling `runtime.Gosched` every 5 ms. |

Server CPU in µs for each hit: the median of three alternating runs of one second, from
`test/hitcost`, on loopback on a lightly loaded 32-core Xeon virtual machine. The edge read a million
rows of 400 bytes straight from the store, without the cache's proofs, at Zipf 0.99. The paced load is
the Go client's protocol at 30,000 reads a second, in batches of 4 over 8 connections.

| Cores | Option | Paced | Wake-ups a paced batch | GET, depth 1 | GET, depth 64 |
| --- | --- | --- | --- | --- | --- |
| 4 | net | 10.4 | 1.65 | 11.5 | 0.50 |
| 4 | parked | 7.3 | 0.91 | 8.4 | 0.45 |
| 4 | kernel | 7.7 | 1.28 | 6.3 | 0.43 |
| 4 | **kernel, yielding** | **4.4** | **0.78** | **6.1** | **0.44** |
| 1 | net | 5.4 | 0.99 | 5.8 | 0.45 |
| 1 | **parked** | **3.5** | **0.38** | **5.0** | **0.40** |

## Choice

Yielding loops that sleep in the kernel: one `epoll_wait`, read, clock reading and write for a batch.
With a single processor the loop parks instead, because a goroutine asleep in a system call keeps its
processor until the runtime's monitor notices. Systems without epoll use the net package, and the tests
run against both.

At first a node ran one loop fewer than it had processors, up to 16, and left TLS to the net package.
Later decisions changed that:

- Connections start on the one loop that also serves the node's peers and members, and spread towards
  that number only as loops get busy. See [node-cpu](node-cpu.md).
- They have since left that loop again. See [hit-loops](hit-loops.md).
- A TLS connection moves into a loop once its handshake is over. See [hit-path](hit-path.md#in-the-loops).

## Against the peers

A whole node on one core, fed by PostgreSQL: medians of five alternating runs of `test/hitcost/run` at
commit 9db590d. The machine was busy (load average 30 to 75) and single runs varied by up to 3x.

| Load | Freshet | Valkey 9.1 | memcached 1.6.18 | Ratio to the better | Aim |
| --- | --- | --- | --- | --- | --- |
| Depth 1 | 5.16 | 6.12 | 5.47 | 1.06 | 1.2 |
| Depth 8 | 1.07 | 1.45 | 1.55 | 1.36 | 1.5 |
| Depth 64 | 0.54 | 0.87 | 1.23 | 1.61 | 2.5 |
| Paced, in GETs | 4.64 | 5.27 | 5.70 | 1.14 | |

None of the aims was met. In profiles the kernel had 79% of the time at depth 1, 62% at depth 8 and a
third at depth 64. There the store's prefetch waited on memory for another quarter, the cache's checks
and the slot hash took about a sixth, and parsing and replying about a tenth. [hit-path](hit-path.md)
takes up each of these, and measures the floor that sockets set.

## Wrong guesses

- **That epoll alone would do.** Without the yield the kernel loop was no better than the parked one
  on paced load. Our reading is that the runtime takes a goroutine that never reschedules for a hog,
  takes its processor every 10 ms, and then polls quickly for a while.
- **That parsing matters.** A special case for lengths of one or two digits changed a batch of 64 by
  less than the noise (5.2 µs against 5.1), and was dropped. Once the rest was faster it
  [did matter](hit-path.md#wrong-guesses).
