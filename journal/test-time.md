# Where the tests' time goes

## The problem
`.ci/run` took 31 to 36 minutes on 32 idle cores, with every job in sequence. The aim was 10 minutes for `make test` and 25 for CI, with no test dropped or loosened, and no new flaky failure.

Every figure below is from 32 shared cores with a load average of 60 to 190. Processor time is the better guide, and the wall times overstate an idle machine's.

| Job | Processor minutes | Wall minutes | Tests at once |
|---|---|---|---|
| End-to-end, race detector | 129 | 9.5 | 16 |
| End-to-end | 62 | 6.6 | 20; `make test` uses 24 |
| Other packages, race detector | 43 | 5.2 | 6 in each of 6 packages; CI uses 8 in each |
| Other packages | 29 | 3.5 | 10 in each of 6 packages |
| Simulator; its planted flaws; under the race detector | 38; 15; 49 | Whatever is left | |
| The set-up on PostgreSQL 16 and 17 | 22 | 4.0 | 6 for each |
| Stock clients, the chart and the Node.js client | Over 5 | 1.5 | |
| The bench and the other tests of speed | 6 | 3.9 | 1 |

The tests of real servers mostly wait, for the bound of 2 s, a lease or an election. The simulator and the linters only compute.

## Each change's own gain
The first two rows are for twelve shards that start and stop in turn, half of them with two replicas. Each is the median of three alternating runs.

| Change | Before | After |
|---|---|---|
| Copy a data directory in place of `initdb` | 16.7 s, and 16.5 s of processor time | 8.6 s, and 8.6 s |
| Keep the data in `/dev/shm` | 8.6 s, and 8.6 s | 4.5 s, and 5.7 s |
| No second of sleep as a program with the race detector exits | 1.10 s for `freshet version` | 0.14 s |
| Run the simulator and the linters at idle priority, beside other jobs | 102 processor minutes of the simulator, and the linters, in sequence | No step of their own |
| Run three tests of stock clients at once | 4.8 minutes, at a higher load | 1.2 minutes |
| Give a test's process a session and a higher priority | 25 s for the sandbox's zone test | 14 s, at the same moment |

A copy would have its template's system id, by which Freshet tells databases apart. So each copy gets a new id, in its control file and its first WAL segment. `freshet sandbox` and the bench still use `initdb` and the disk.

## Why a crowded machine failed tests
Linux shares busy cores equally between sessions. Each node and each PostgreSQL backend has its own, while all test processes and compilers shared the shell's. A test's process runs etcd and the proxies, so those starved while the nodes ran well.
That fits most of [an earlier crowd's failures](bugs/CI-crowd.md).

A session alone was not enough: at a load average of 170, two of the sandbox's three zone and week tests still failed, against three without it. So `scripts/in-own-session` also raises the priority, where it may.
Three end-to-end tests had failed from such stalls in one run. With the script, none did in two runs at a similar load. One failed by [a race of its own](bugs/CI-late-callback.md).

## Wrong guesses, and what was left
- We expected the copied directories to cut the end-to-end tests' cost. Their processor time fell only from 129 to 123 minutes, and half of it is the race detector's. The set-up's tests gained more: the sum of their times fell from 1,722 s to 1,179 s.
- The end-to-end tests do not run beside the other packages. Under the race detector the two use about 14 and 9 cores on average, and a peak of both would stall servers.
- `make test` has all the end-to-end tests, and not a chosen 60. A list would go stale, and CI would run those twice, with twice their chance of a flaky failure.
- The slowest packages start first, but the slowest tests do not. Go gives parallel tests no order, so that would take a list.
- No sleep was replaced. The end-to-end tests' times add up to about 7,000 s, and their 107 sleeps were not timed.

## Tests that passed whatever happened
`knownbug.ByChance` let 23 tests pass whether or not their bug showed. Five of the simulator's seeds had in fact stopped showing theirs.

| Kind | Now |
|---|---|
| A trigger that only a stalled machine can spoil | `Provoke` tries it up to five times, and the bug must show. Eleven such tests showed it at the first try, in six runs each. |
| A trigger that often missed | It was made to hit: [Predis](bugs/N704.md), [the idle client](bugs/J210.md), and the [collapse of writes](bugs/write-collapse.md), whose statements now outlast what most waiters have left. |
| A bug that few seeds show | `Rare` counts the seeds that show it, and fails over a limit. It does not notice a fix. |

## A second look
Under the race detector `make test` took 845 s on 32 idle cores: 310 s for the packages, and then 530 s for the end-to-end tests. The simulator ended before those.

Go runs a test that lacks `t.Parallel` by itself, even if its cases are parallel. Forty such tests held their packages to two or three cases at a time. Each row is one run on a crowded machine.

| Package | Before, without the race detector | After, with it |
|---|---|---|
| `cluster` | 215 s, 8 at once. Its tests' times add up to 866 s. | 59 s, 24 at once. By its sum, 8 at once take 120 s. |
| `postgres/setup` | 194 s, 6 at once | 117 s, 8 at once |

Ten packages now run at once, not six, and the slowest come first. Under the race detector 20 clusters run at once, not 16. A machine of two cores already runs as many tests for each core.

`make test-flaws` chose its tests by words in their names, and so had never run three of them. It now runs every test in the files that have its tag.

## On 8 cores
The Makefile's formulas fell in steps, so on 8 cores four packages' tests ran at once and every job in turn. The parts added up to about 95 minutes.

| Change | Why |
|---|---|
| The simulator, its flaws and the linters run at idle priority beside all the tests of real servers | They only compute, and the rest mostly waits. |
| Four packages at once, with four tests each; nine clusters; three of the other jobs | That leaves about a third of the cores to the simulator. |
| The end-to-end tests run without the race detector, and the simulator's run under it leaves CI | Those took 129 and 49 processor minutes on 32 cores, of the 280 that 8 cores have in 35 minutes. `make test-race` runs both, and took 11 and 22 minutes on two machines of 32 cores. |
| Every test of real servers has `-count=1`, and 40 minutes | A cached pass could stand in for a run, and a hang would have outlasted CI's limit with no stacks. |

With that, a whole run took 45 minutes, beside some other work: 10 for the packages, 15 end to end and 6 for the other jobs, while the simulator took 32 and then its flaws 8; and 4 for the bench, which [has since left the race detector](bugs/CI-swamped-bench.md).
The cores were busy until the bench, so the aim of 35 minutes needs less work, and not more overlap. The simulator alone takes about 50 processor minutes.

No test was dropped, and no limit in a test changed for this. Only the bench runs alone.
We expected to have to set aside the tests that allow no refusal, and the one with 300 readers. But two runs of the end-to-end tests at a load average of 30 to 140 failed only once, by [a fault of the rig](bugs/CI-etcd-port.md).
Nor did those runs repeat the five failures that an earlier one had at a load average of 50, under the race detector. Their causes are still unknown.
