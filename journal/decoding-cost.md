# What decoding costs PostgreSQL

**Problem.** A shard's two senders take 130 to 145 µs a commit together. The target was 0.8 of that. **It was missed, and nothing was changed.**
All figures are from three cores of a very busy virtual machine, over loopback, with PostgreSQL 18.

**Profile** of both senders at `127bfb3`, under tramline.yaml's rates for one shard:

| Part | Share | Why |
| --- | --- | --- |
| Sending | 32% | Begin, row, commit and keepalive are each a packet. Over loopback that includes their delivery. |
| Waiting and waking | 16% | Each flush or replay wakes every sender. |
| Reading the log; looking for replies | 4%; 3% | |
| Outside system calls | 45% | A transaction for each commit, and the reorder buffer. pgoutput's own code is 1%. |

## Attempts at the sending

"Bench" is `freshet bench` with the switches of `80127f9`, in µs a commit for both senders. "Direct" is `BenchmarkSenders`, where all variants read one log at once.
It gives the ratio to a plain stream that is read every 20 ms, in five runs.

| Attempt | Bench | Direct | Verdict |
| --- | --- | --- | --- |
| None | 132, 139, 132 | 1 | |
| No keepalives, by reporting a position that never comes | 136, 134, 136 | 1.00, 0.89, 0.74, 0.96, 0.82 | The best. But keepalives carry a stream past log that it does not publish, so a waiting read would need another round trip. On the spare stream alone it would save about 6%. |
| No prod after 1 ms of quiet | 132, 128, 128 | | Too little, and it [prevents a stall](stream-driver.md). |
| A 4 kB receive buffer, so that the sender's kernel gathers packets | 135, 156, 166 | | Worse, and one run left reads unanswered. |
| A buffer of 32 kB | | 1.00, 0.95, 0.78, 0.99, 1.01 | None |
| Delayed acknowledgements | | 0.94, 0.80, 0.77, 1.00, 0.99 | See below |
| `binary 'true'` | | 1.22, 0.85, 1.02, 1.00, 1.10 | None |

**Wrong guess.** Delayed acknowledgements first gave 0.76 to 0.81, three times in a row. Counting packets showed two modes, of about 1.3 and 4 a commit,
and every variant with a rest of 20 ms fell into each in some run. We suspect the pacing of this kernel's BBR. That is no gain to rely on, and it holds commits back at the sender.

**The bench cannot show such effects.** Its relays read each stream at once, whatever the node does.

## The floor with two streams

A sender that publishes nothing, and sends no packet, still costs 0.50 to 0.62 of one that is read at once. So even a silent spare stream would leave 0.75 to 0.81.
To get well below that, the spare must stop decoding at each commit. Then it is behind just when replay falls late, which is [what it is for](two-streams.md). That was not built.
