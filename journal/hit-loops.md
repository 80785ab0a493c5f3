# Hits on loops of their own

**Problem.** Clients shared the node's loop until that was 70% busy, and a round is not interrupted. So a hit waited for each tick's feed:
its p99 was 4.2 times that of a Valkey with no feed, and a trial with a loop of its own took it from 1.2 ms to 0.2. The price is wake-ups, since a miss now involves two threads.

**Choice.** With three processors or more, clients never share the node's loop, and a miss wakes no thread that it did not wake before.

All figures are from 32 virtual Xeon cores at a load average of 40 to 250, where even the floor's p99 was 3 ms. Counts and CPU times are steadier than waits.

## Who carries a miss

31b1c583 has each design behind `FRESHET_TRIAL`. These are medians and ranges of five turns of `make compare-hits HITSFLAGS='--parts tail'`:
125,000 hits a second in tens, beside 2,500 writes and 1,360 misses.

| Design | Wake-ups a second | The node's CPU, µs a hit | p50, µs |
| --- | --- | --- | --- |
| One loop, as before (`s`) | 5,871 (4,797 to 7,192) | 3.52 (3.25 to 3.87) | 75 (47 to 119) |
| The node's loop sends each miss, and wakes the client's loop with its answer (`pw`) | 9,748 (8,010 to 12,144) | 3.71 (3.26 to 4.20) | 56 (39 to 109) |
| The client's loop sends the miss, unless the link holds over 16 KB or the keeper is local (`w`) | 9,528 (7,524 to 11,228) | 3.64 (3.60 to 3.84) | 52 (42 to 97) |
| **And the node's loop writes the answer to the client** | 8,698 (7,483 to 9,494) | 3.56 (3.47 to 3.72) | 46 (43 to 74) |

The wake-ups that remain are those that peers and clients used to share.

A client's loop waits for none of the feed's locks. A miss only tries its shard's, and otherwise goes to the node's loop (`cache/relay.go`).
A hit takes no lock, and skips its use count if the partition is being written. A miss's look-up spins through an ordinary write, where `RLock` would sleep at once.

## What it gains by itself

Each pair is one build, with and without clients on the node's loop, in turn.

| | One loop | Their own |
| --- | --- | --- |
| `tenfold` at Tramline's size: hits' p99, ms | 2.9, 2.8, 2.5 | 1.9, 1.4, 1.5 |
| tramline.yaml in tmpfs, with a sixth of its rows: hits' p50, ms | 0.76, 0.39, 0.45 | 0.40, 0.29, 0.32 |
| Their p99 | 9.9, 4.8, 16.2 | 6.1, 2.8, 3.2 |
| Misses' p50 | 7.2, 3.8, 4.9 | 5.9, 4.2, 4.3 |
| The nodes' CPU, s | 7.3, 7.0, 7.1 | 7.9, 7.5, 7.1 |

So **the loops cost the nodes about 5% more CPU time**. What is left of the tail here is mostly the machine's. Timed from inside, 0.3 to 0.4% of a client loop's rounds took over 0.2 ms,
and one yield to Go's scheduler in 73,000.

A lone read took 113 µs (106 to 118), against 106 (95 to 109) on the shared loop, which its last tick had often left awake. So an idle client loop now keeps its processor for 100 ms.

## Few processors

With one or two, clients stay on the node's loop: two loops would each have to give up the processor for every sleep. With more, they get all processors but two, or all but one while
the node's loop is under 40% busy. A loop parks only if it would take the last processor.

**A node that is starved of CPU time is an open question.** On a shared loop, proofs and the feed go before a client's misses. On separate ones the kernel decides.
We gave one node of eight processors under a fifth of a core, and started it cold at twelve times its origin limit. These are the shares absorbed after 8 s, in four rounds side by side:

| Build | Absorbed, % |
| --- | --- |
| Before, whose clients left the node's loop at 70% | 63, 0, 39, 0 |
| Clients always on the node's loop | 100, 93, 42, 76 |
| Loops of their own | 42, 23, 60, 36 |
| Those, with a client's loop doing the whole flush while the node's is swamped | 13, 43, 13, 29 |

So this shows no loss against the build before, though an independent tester (a model) saw one in six runs of six. It suggests that a starved node should go back to one loop, which was not built. [Later runs](calm-refusals.md#what-the-narrow-gates-were-for) found no loss against release 0.5.
Having the node's loop give the next turn to a client with 32 misses (the commit "Try to let the node's loop give…") was timed only on a machine so crowded that every build collapsed.

## Wrong guesses

- **That a loop which finds a connection locked can just come back in its next round.** If the writer has lost its processor, that polling keeps it away. The loop now waits after 32 rounds.
- **That every swamped loop needs the others to park.** One without tasks lets no goroutine go.
