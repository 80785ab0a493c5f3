# A review of the client's dispatcher and the cluster's rosters

At 0d95e81 we read all of `internal/client/dispatch`, `link`, the root package and `internal/cluster`, and compared them with the
sources of etcd 3.7.4 (watches, comparisons of a range) and pgx 5.14.1 (`Tx`, `ReceiveMessage`).

## Found and fixed

Each has a test that failed first.

| Fault | Fix |
| --- | --- |
| A snapshot of etcd has the nodes' leases, so after a restore they renewed as usual. Their watches resumed at a revision that etcd had not reached, and missed every change up to it, marks too. | A node reads everything again if a renewal shows a lower revision than it has followed, or comes after one that failed. |
| A file could leave a shard only members that were marked out, and so could two marks at once on a single node. A keeper of such a shard panics, and with etcd would do so again at each start. | The file is refused on every path, and a single node makes one change at a time. A keeper that is given such a shard by an earlier release does nothing. |
| If a node stopped between removing a member and removing its mark, the member was out when it was listed again. | Such marks are also dropped before a file is published. |
| Calls are reused and take turns to lead a shared get, so each came to keep a slice as long as a batch. Batches of 2,000 grew the heap by 30 MiB, and it goes with the square. | Followers form a list. |
| The largest `Timeout` failed every read, the largest `HedgeAfter` hedged at once, and the largest `MaxReads` closed every connection. | They are capped. |
| Followers of a refused get were not sent until the next sweep, about 1 ms later. | Any get that a receiver queues wakes the loop. |
| A keeper left a lagging replica for one that refused streams. In ten simulated minutes it streamed for 7 s. | After five refusals a member ranks below a lagging one, and the keeper streams for over nine minutes. It still tries the other once a minute, which costs its log. Four chance failures do not hold it on the late replica. |

The client's CPU time for a key, as medians of 20 alternating runs on four cores at a load average of about 50, was 1,521 ns before and 1,478 after in
`BenchmarkCeiling`, and 995 and 818 with one key in place of all. Runs varied by a factor of two, so this shows only that nothing large changed.
In five earlier pairs `BenchmarkCeiling` had 1,632 and 1,689.

## Found afterwards

- **A restore of etcd stopped nodes that had restarted since the snapshot**, as [the audit](soak-and-audit.md) found: they took their earlier run for a rival.
  The first fix (`9016e53`) had such a node ask for its name as a newcomer does. But with round trips to etcd over 300 ms, two live processes
  then asked each other for ever. Now a process asks once for each full reading of etcd, and gives way if anyone objects.
- **Many marks at once timed out on a busy node.** All 200 in `TestManyShardsChangeTogetherAndSettle` spent their 2 s side by side. With six copies of that test on two cores,
  under the race detector, all six failed. A node's changes of members now take turns, and all six pass.

## Sound

No way was found for a caller to get a wrong answer. A shared get is written only after all its reads were taken, with equal key, mode and token.
Each callback gets its own copy of a shared row, and an id is reused only after its answer. The inbox loses no signal, and a lane's inbox closes
before its last turn. Marks and files exclude each other through their conditions in etcd.

## Left alone, and only reasoned through

- A node that starts with an edited file takes the others for stopped if none has a liveness key, and then changes members unchecked. They may only have
  lost etcd. It cannot hear its peers yet, and a cluster that was killed must be able to start.
- A liveness key shows that a node reaches etcd, not that its watch has delivered. A watch that stalls by itself would not hold up a change.
- A restore of etcd goes unnoticed if no renewal fails and etcd passes the node's revision before the next.
- While a reload waits for its turn, members that it removes lack the passwords that were in their URLs, for up to 15 s.
- A context's deadline with no monotonic reading is off by as much as the wall clock was stepped since the process started.
  Correcting that takes a second clock reading for each read.
- `alreadyHas` and `admit` each look the key up, since `Update` does not show the old row.
