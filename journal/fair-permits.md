# Who gets a short origin limit

A shard's guard grants one permit for each key that must be read from PostgreSQL. When there were too few, it served the most read keys and, among
equals, the newest. That suits one application under a lag. It failed in three other cases:

- Multi-gets of 50 cold keys, at 1.1 times the limit: most calls failed, each for want of a few keys.
- One client asked for 20,000 keys a second that do not exist, and most of another's 300 misses a second were refused.
- The first keeper ran for half of every 100 ms, as under a CPU quota, and almost half of the misses were late. Frozen outright, it cost nothing.

Figures marked *simulated* are from the real keeper and cache on virtual time, one seed each: `go test -v ./internal/lab/sim -run 'AShortage|AFloodOf|HalfTheTime'`.

## Multi-gets

A call's keys go to two guards on each of many shards, and those cannot confer.

| Option | Verdict |
| --- | --- |
| Oldest first | Every call waits out the whole queue, and then its last keys miss the deadline. |
| Finish a call that has been begun | Right for one guard. But each guard skips other calls, and a call over 50 shards is skipped by one nearly always. |
| Reserve a call's permits at every guard first | A round trip more for each miss, and permits that lie idle. |
| **A random rank for each call, the same at every guard** | Chosen. All guards turn away the same calls without a word between them. |

The client draws this *lot*, which costs two bytes a key. It only breaks ties, so hot keys still go first. A key of a multi-get no longer gets the
[bonus for being timely](lag-policy.md), which would have let each new call push aside one that was half served. So among keys that are equally cold, lone reads go first.

Simulated, 11.6% of calls fail on one shard and 12.3% over four. About 11% must, since 98% of the limit is usable.

## Clients

| Option | Verdict |
| --- | --- |
| A queue for each client, served in turn | Exactly fair. But 200 like applications would then each wait for a turn, and the hottest key would no longer go first. |
| Charge a client more for keys that turn out absent | Says nothing of a scan of cold keys that exist. |
| Penalize whoever exceeds the limit divided by the clients | A thousand idle connections make that tiny. |
| **Serve first the connections that want under half as much as the connection of the average want** | Chosen. Like clients are never told apart, so nothing changes for them. |

A connection is all that a node knows of a client, so a flood that opens one for each read looks modest. The modest therefore get at most half of the permits. Simulated, a steady client beside
such a flood has 81% refused, against 67% before. In return, a modest client's refusals beside five kinds of flood fell from between 6 and 98% to none.

**Wrong guess.** Like clients that send multi-gets are not alike from moment to moment. One guard took a client for modest and the next did not, which served calls in part again:

| Four shards, simulated; calls that fail | 10 clients | 30 | 100 | 1,000 |
| --- | --- | --- | --- | --- |
| No preference for the modest | 12.2% | 12.2% | 12.2% | 12.2% |
| Counts halve every 0.3 s | 14.7% | 16.5% | 16.3% | 17.7% |
| They fall by a quarter | 12.7% | 14.7% | 19.5% | 16.3% |
| ... and the modest want under a quarter as much | 12.9% | 12.9% | 17.5% | 12.9% |
| **... under half as much, by a margin of 16 wants for a multi-get** | 12.2% | 12.2% | 12.2% | 12.2% |

A node's room for waiting reads is shared by the rule that its memory is: a connection may take only as much as it leaves.

## A keeper that runs half the time

Nodes leave a silent keeper in 25 ms, and went back at its first answer. So reads waited out the start of every stop.

Our first fix passed over a keeper that fell silent twice in a second. It changed nothing: 29% were late in the simulator, against 31%. Silence is measured against a keeper's round
trip, which had grown to 17 ms from the stops themselves, so it soon never fell silent at all. The second judged lateness by the *quicker* keeper's round trip. After two late answers in a
second, a keeper was neither followed nor asked first for 2 s, and for twice as long each time that it had not mended. That left 0.4 to 0.9% late.

But each node judged alone, and on a busy machine they disagreed for many seconds. Two nodes that miss a key together then ask different keepers. In one run of
`TestConcurrentMissesShareOneOriginRead`, 190 of 200 keys cost two origin reads or more. We had taken an earlier failure of that test for noise.
Now the keeper is the judge: it notices when its own timer comes over 15 ms late, and says so in its reports, so all nodes turn together. While fills are wanted it
wakes every 10 ms to look. Simulated, 0 to 1.4% are late. On three crowded cores, 6 to 33 of the 200 keys cost a second read, from 54 to 89.
Those that remain are the price of leaving a silent keeper after 21 ms.

On real servers 3 to 5% were still late, for three more reasons:

| Cause | Fix | Late, in one series of runs each |
| --- | --- | --- |
| The Go client pings a node that falls silent. The reply comes when the stall ends, and raised the round trip that the client allows before it asks another node. | Such a ping can only lower the estimate. | Not measured alone |
| The replies at the end of each stall raised the client's idea of the usual delay, and with it the same wait. | A reply that a hedge has beaten does not count. | Strict reads, from 15% to 4% |
| A keeper that nodes have left gets no wants, so it stopped looking for its stalls, and called them back after 2 s. | It keeps looking while it is fitful. | Misses, from 5.2% to 0.1% |

The keeper's half of the limit is still used when the other half is not enough. At 80% of the limit 30% of misses are then late and under 2% refused, where leaving it unused would refuse 39%.

## On real servers

[performance.md](figures-before-look-ups.md#under-pressure) has the present figures.
`go test ./test/scarcity -bench . -benchtime 1x` runs one quorum shard with a limit of 4,000, three nodes and Go clients. These are three alternating runs of c3a1920 and 4e7db07, on 32
cores that other work kept at a load of 22 to 104. Late is over 10 ms, or failed.

| Case | Before | After |
| --- | --- | --- |
| Multi-gets of 50 at 1.1 times the limit: calls that fail | 23.9, 24.1, 26.1% | 11.6, 12.3, 11.1% |
| 300 misses a second beside a flood of 20,000: refused | 52, 40, 72% | 0, 0, 0 |
| The same: late | 65, 95, 75% | 4, 85, 30% |
| A keeper stopped half the time: misses late | 11.1, 11.3, 11.0% | 5.3, 10.2, 5.7% |
| A frozen keeper: misses late | 0.3, 3.0, 0.1% | 0, 3.1, 2.9% |
