# A restart of all nodes

## The problem
With [saved rows](saved-rows.md), all nodes should restart together and refuse 1 s of traffic at most, at the real size. `tramline-restart.yaml` had passed at scale 0.1 and failed at 0.25.
We had blamed the crowded machine. But six nodes with 23 MB each refused 2.4 s, so the rows were not the cause. A build that logs each step showed where twelve nodes and twelve shards spent their time:

| Seconds from `SIGTERM`, for the median node | Before | Why |
| --- | --- | --- |
| Saved | 0.17 | |
| Exited | 0.51 | It warned its clients for 0.25 s, though they had nowhere to go. |
| Joined | 0.67 | |
| First probe answered | 2.12 | A first probe takes 75 ms of its member's CPU. 119 keepers were started where 24 were needed, and each node also tried its login at every member. |
| Stream started; rows loaded | 2.53; 2.57 | |
| Active | 3.0 | The first node to turn active was given every client and shard, and all reads were late for a moment more. |

Most of that grows with nodes times shards. At the real size the tries alone are 3,840 logins.

## What each change gained
Twelve nodes and eight shards restarted three times in each run, with one change switched off. Sixteen keepers are needed.
**The machine's load average was 60 to 270,** so the counts are sound, and the times show only large effects.

| Switched off | Keepers started | Median node loaded after, s | Load |
| --- | --- | --- | --- |
| Nothing | 31, 35, 38; 26, 38, 34 | 2.0, 1.7, 1.2; 1.3, 1.2, 1.0 | 148; 69 |
| A node tries its logins only once it hears a node in service, which is all that they protect. | 35, 49, 41; 43, 51, 36 | 2.0, 2.4, 2.4; 1.5, 2.7, 2.0 | 214; 99 |
| No reserve is called in a node's first 1.5 s, unless the shard has had proofs. | 51, 39, 55 | 1.4, 1.7, 1.7 | 90 |
| A node at first keeps the shards that it kept before (`node/resume.go`). | 60, 59, 46 | 1.0, 1.0, 0.9 | 61 |
| Nodes say that they are leaving before they save, and the last ones wait for each other's saves. | 59, 51, 53 | 2.5, 2.6, 2.5 | 268 |
| One transaction turns all of them active (`cluster/together.go`). | 58, 80, 68 | 1.8, 1.8, 2.8 | 237 |
| The last nodes do not warn their clients, and exit 0.2 s sooner. | 34, 36, 27 | 1.3, 1.2, 1.6 | 144 |
| All of them | 126, 118, 121; 130, 136, 140 | 1.8, 3.7, 2.4; 1.7, 2.6, 4.5 | 138; 101 |

Keeping the former shards saved no time here. It stays for the real size, where the first node to return would log in to 192 members.
It has a price if the others are late: one node of four that returned alone was ready after 2.4 s, against 1.1 s before, and refused some shards meanwhile.
Two more runs, at a load of over 300, gave no result.

**Keeping the nodes' records in etcd** through a clean stop would also keep the placement still. It was not built, since a change of members must then wait for nodes that are gone for good.
**Turning the stop into a roll,** in which some nodes linger until the others are back, would refuse nothing. It was not built either: it does nothing for nodes that are all stopped before any starts, and delays every real shutdown.

## Where the reads wait
A node lets 4,096 reads wait while it knows no shard, which is 40 ms of its traffic at the real size. A client keeps 131,072 for their whole second, but only while no node answers.
These are three restarts in one run each, of three nodes with 21,000 reads a second each, at a load average of about 120:

| Each on top of the last | Seconds of traffic refused | `lost_s` |
| --- | --- | --- |
| All of the above | 0.83, 0.66, 0.60 | 2.11, 1.86, 1.26 |
| While no node is in service, one that is loading takes no client, for up to 3 s | 0.33, 0.38, 0.24 | 1.12, 1.11, 0.91 |
| A client no longer sheds the reads that spent half their time that way | 0.02, 0.00, 0.00 | 1.68, 1.03, 0.98 |

The price is that a read of a row which is already loaded waits for the others, for up to 1 s, [while they keep coming](bugs/held-by-one-shard.md). If the files turn out to be of no use, the first read comes up to 0.5 s later.
These runs also found [a client that never reconnected](bugs/unseen-end.md).

## The rows, at the real size
One node of 8 cores held 3 million rows in 2 GB, beside 40,000 changes and 100,000 reads a second:

    go run ./internal/lab/tenfold -cores 8 -nodes 5 -shards 64 -rows 3000000 -changes 40000 -misses 0 -reads 100000 -threads 2 -memory 4GiB -save-rows -partners -stages restart

**A wrong guess** was that a slow save costs nothing, since the node serves meanwhile. But the rows that change in that time are the most read. Each second from the save's start costs about 500 rows of each shard, or an eighth of a second of its origin limit.

| Three runs each, in turn | Before (f16c438b) | After (8fc62c0b) | The limit, by sums |
| --- | --- | --- | --- |
| The save, s. It now has three quarters of the processors. | 2.95, 2.96 | 0.69, 0.67, 0.61 | 0.3, to encrypt and copy on six cores |
| From `SIGTERM` to the exit, with a handover, s | 4.26, 4.52, 4.44 | 1.80, 2.99, 1.86 | |
| The load, s | 1.90, 2.40 | 1.55, 1.80, 1.36 | 0.2, to read, decrypt and copy on seven cores |
| From the start to 95% hits, s | 5.4, 6.8, 6.1 | 2.5, 4.1, 2.2 | |

One run's log was lost. In this rig other nodes are in service, so the node takes clients at once, and their misses take about as much CPU as the load.

| Change to the load | CPU seconds |
| --- | --- |
| None | 8.05 |
| Pages and index are made ready while the node waits for its keepers, and notes are prefetched | 5.92, and 0.34 beforehand |

To prefetch the memory that each row will take (1105b945) gave 4.7, 4.4 and 5.2 against 5.5, 5.6 and 4.8, and was dropped. The rest is waiting for memory: for the partition, the fence, and the set of changed keys. Freeing the memory on all processors at the exit was not timed by itself.

## The workloads
One run each, at a load average of 70 to 190. None had a violation.

| | Limits | Seconds refused beyond the outage: stop; crash |
| --- | --- | --- |
| `tramline-restart.yaml`, scale 0.25, before | Missed one, and the generator was late | 1.15; 1.2 |
| The same, after | Passed | 0.02; 0.16 |
| Scale 1 | Met, but the generator was late, which is no pass | 0.28; 0.82 |
| `tramline-large.yaml`, scale 0.25 | Passed | |
| Scale 0.5 | Met, but the generator was late | |

In the first run the generator also had less of the machine, so that pair overstates the gain.

## What is left
- After a crash, twenty nodes have twenty places that lie far apart, and each takes a survey with a login.
- [A first probe](first-probe.md) is still at least 11 round trips.
- A node with no `data_dir`, or a new name, does not know which shards it kept.

## On twenty machines
One run of `tramline-real-restart.yaml` at 01ccd6c7 refused **5.0 s of traffic, against a target of 1**, with no violation. A starved generator accounts for about 0.5 s of that.

| Seconds after `SIGTERM` | |
| --- | --- |
| 0 to 7.5 | The nodes served and saved. One took 6.1 s for 2.2 GB, and all waited for the slowest. |
| 7.5 to 9 | No node ran. |
| 9 to 12 | Keepers logged in. A first probe is 35 round trips and 0.1 s of its member's CPU, and each machine had twelve at once. Some passed their deadline and began again. |
| 10 to 19 | The rows were loaded, in 4 to 10 s, while misses used up the origin limit. A tenth of them had changed. |
| 14.5 | Fewer than 1 read in 20 was refused. |

So the keepers' start alone exceeds the target there, however quick the load is. Three quarters of a first probe's CPU time is in four statements that prepare and read the catalog.

A second run, of d043d1c0 with thirty generators, refused **4.75 s**. So the fixes to the hold had gained little there. The nodes were gone for under a second, and then:

| Seconds after the start | | Seconds of traffic refused |
| --- | --- | --- |
| To 2 | Keepers logged in, and streams started after 1.4 s. | 2.7, with the outage |
| 2 to 7 | The median shard caught up after 5 s, and the first after 2 to 3. The load followed within about 1 s. | 2.0 |

The catch-up was long because a keeper surveyed the nodes' places one at a time, each with a login, in the order of their questions. It began its scout anew for each earlier place, so 128 keepers opened 245.
One survey now reads all places within 4 MB, and the earliest goes first. On one machine, where a login is quick and twelve nodes have few places, that changed nothing:
the median catch-up was 0.72, 0.61 and 0.87 s before, and 0.90, 0.81 and 0.72 after, at a load average of 140 to 170.

Two nodes on starved machines took 6.8 and 9.3 s to save, against 3.7 for the median, and all waited for them. An eighth of the rows had then changed. To give up on such nodes would bring that to a fourteenth, by sums, and was not built: most of those rows are refilled while the load lasts anyway.
Sixteen nodes did not save one shard, whose streams were seconds late on a starved machine. The log did not say why, and now does.

A third run, of 5fde226b with the joint survey and [short first probes](first-probe.md), refused **4.5 s**. Its machines were others, so small differences mean nothing.

| | d043d1c0 | 5fde226b |
| --- | --- | --- |
| Scouts opened by 128 keepers | 245 | 161 |
| Caught up after: a tenth of the shards; half; nine tenths, s | 3.5; 5.4; 9.2 | 2.4; 4.5; 6.3 |
| Loaded after, s | 3.9; 6.5; 11.0 | 3.8; 6.5; 8.8 |

**The wall then moved to the nodes' processors.** In two profiles a node got about 4.4 of its 8 cores, and the load only 22% of those. Most of the rest went to reads that missed, and to their fills.
To hold clients back for longer would speed the load up, but every read that is held for over a second is refused anyway.

So on such machines the target is out of this design's reach: a process's exit and start, a login, a probe and a stream's start take 2 s before any row can count. Only a roll avoids that, and operators can already restart nodes one at a time.
