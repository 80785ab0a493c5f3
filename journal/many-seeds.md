# A search of new seeds

## Problem

[The simulator](simulator.md) has gained twins, restores of etcd and look-ups since its last million seeds. The latest search had only about 35,000.

We ran all 23 tests that match `Random|Amid` in turn, in batches of 100 seeds from 17,000,000 up, with `GOMAXPROCS=1` in each process. No history was shortened.

## What it found

The seeds are of e8218b0. Each fix has a directed test in `upstream_test.go` or `rollback_test.go`.

| Kind | Seed | History | Outcome |
| --- | --- | --- | --- |
| Stale | 17011288, full copies | A replica followed the primary's twin. The primary had an unlisted standby, whose connection passed for that replica's. | Fixed. 8 of the test's 30 seeds failed. |
| Stale | 17061027, promotions | The named member was rewound to follow a primary that was out of reach. That primary's twin was named, as the one whose history it had. | Fixed: if another member may lead, the candidate must show its connection. 20 of 20 failed. |
| Stale | 17079080, rollbacks | A fill of the lost log arrived after a stalled feed had passed it, and before any word of the primary. | Fixed: that word drops fills back to the stall. 11 of 200 failed. |
| Stuck | 17065201, uneven crash; 17130640, full copies | A restored record had passed over the primary that every member followed. | Fixed. 10 of 10 failed. |
| Stuck | 17266616, drops | The same, with a promotion that had yet to be admitted | Fixed. 3 of 10 failed. |
| No `LOST` | 17235278, random | A write on a second primary with the timeline's number | Open: [same-number](bugs/same-number.md) |
| Stale | 17476180, random (at 54f2de0) | etcd was restored to before a failover while no node ran, and the new keepers named the primary's twin. | Fixed in b4f2c6c |
| False `LOST` | 17294175, uneven crash | Sessions read on a promoted server that was never named, and the list then shrank to the old primary. | A case of [unnamed-timeline](bugs/unnamed-timeline.md) |
| False `LOST` | 17526210, uneven crash (at abfb9ad) | A session read on a promoted server that was never named. It died, its followers were rebuilt, and the old primary went on. | A case of [unnamed-timeline](bugs/unnamed-timeline.md) |
| False `LOST` | 17398885, 17420138; 17673940, 17754092 (at abfb9ad) | Tokens from around a promotion | Open, and partly traced: [false-lost](bugs/false-lost.md) |
| Stale | 17756271, promotions | A keeper whose list lacked the primary served from its unadmitted twin. | Open: [old-list-twin](bugs/old-list-twin.md) |
| Discarded row | 17704912, 17877310, long migration (at abfb9ad) | A replica's log of the primary's next run confirmed a fill of an unflushed commit. | Fixed: [unflushed-fill](bugs/unflushed-fill.md) |
| Early row | 17849954, one synchronous replica (at abfb9ad) | The keeper gave up the quorum as that replica was cut off. | Open: [early-row](bugs/early-row.md) |
| Early row, by the checker | 17732300, cuts (at abfb9ad) | The row was on the new primary, and on the old one, by then a replica. | The model counts a copy only once its replica is connected, so this seems to be its strictness. No test. |
| Stale, by the checker | 17508761, 17652394, promotions (at b67c281) | A twin was named while the primary was unlisted, or silent. | Both pass at abfb9ad. The first twin is no longer named then; the second is [assumed](bugs/silent-writer.md) to be a failover. |
| Stuck | 17266202, random | A bucket returned to a shard whose release of it a failover had discarded. | Open: [lost-release](bugs/lost-release.md) |
| Stuck | 17151571, a member stays dead | The record had no successor when the primary died. | Open: [no-successor](bugs/no-successor.md) |
| Slow | 17012876, scouting | The model stalled a scout for 14 s, which it does not count as a fault. The node waited its 8 s, after 3 s more of late decoding. | It recovers after 11.6 s, and the limit is 10. Left as it is. |
| Stale, by the checker | 17083162, promotions; 17130681, full copies | An old primary promoted itself again, and held its writes. The named one was unlisted or silent, so keepers admitted it. | It looks just like a failover: [silent-writer](bugs/silent-writer.md) |

## Totals

| Commit | Runs | Failures |
| --- | --- | --- |
| e8218b0 | 162,140 | 8 |
| 9d81714 | 137,460 | 6 |
| 88b9adc | 110,340 | 3 |
| dff9214 | 124,360 | 3 |
| 76635e6 | 188,640 | 24 |
| 50ec781 | 45,940 | 0 |
| b67c281 | 239,540 | 8 |
| abfb9ad | 189,740 | 5 |
| 49bf700 | 182,800 | 5 |
| All | 1,380,960 | 62 |

9d81714, 88b9adc and 76635e6 were trial commits on top of main. 19 failures of the last came from a change that was taken back. Failures after seed 17877310 were [not traced](bugs/untraced-seeds.md).

## Whom a replica follows

| Rule for a connection under another name | Outcome |
| --- | --- |
| It counts if the other replicas do not explain it | The bug |
| Not if a twin is in sight, or if one is possible and the keeper has seen this replica's name | 16 of 40 seeds were stale once the keepers restarted beside a hidden twin. |
| Not while a twin is possible | Chosen. It needs no memory, and none of 100 seeds failed. |

A twin is possible after a failover, while another listed member leads the same history, or is neither seen on it nor seen to follow anyone.
Meanwhile a replica whose `application_name` is not its member's name is not verified, so it serves no fills or streams. Reads go on from the primary.
At first they did not under `*` in `synchronous_standby_names`. After 8 s the keeper left the primary's stream for that replica's, and on real servers every strict read was then refused. Such a replica now ranks as a lagging one.

## Rows that do not outlive a lapse

`TestARowThatWasJustFilledOutlivesALapse` failed 3 of about 2,200 new runs. Each dropped a right row.

- In two, the operator ran `freshet promoted` seconds before the keepers could reach that server. The old primary's answers then stop counting, so nothing vouches for the
  last log that its heir had received, and the keeper starts over. A directed history drops the row with the command and keeps it without. That is fixed: see [K3](bugs/K3.md).
- In seed 17160658, one node skipped to a keeper's position after all had lost the store, just as the first survey was to end. We did not trace why it had no bridge.

## The cost of a seed

We expected a few large costs, and there are none. A seed has about 21,000 events, and no function has over 4% of the time by itself. A third goes to the keeper's step, and 14% to allocation.

| Build | CPU seconds for 60 seeds of `TestRandomFaults`, in three turns on a crowded machine |
| --- | --- |
| Before | 2.7, 3.1, 3.4 |
| `History.Shared` allocates nothing. It had made 27% of all bytes. | 2.7, 3.0, 2.6 |
| That, with profile-guided optimization | 2.9, 3.3, 2.4 |

All gave the same counts, down to the number of events. The first gain is within the noise, and is kept for the keepers' sake. The second showed none.

## A stale read that was the model's

Seed 20002735 of the promotions with look-ups, at fd37a949, gave a row from before a waiting commit. That commit had transaction id 0, which a probe takes for no writer. PostgreSQL skips that id, and the model now does too.
It also recorded a token after a promoted copy had gone on from that commit, so the record was missing from a log that had it (20004258, 20004867).

## A search that followed main
Seeds 20,000,000 to 20,008,799 of each scenario ran in batches of 100, each on the newest commit from 354abfa6 to e48fb9ad. That is about 326,000 histories.

| Failures | Kind | Outcome |
| --- | --- | --- |
| 1 | No `LOST`, 20002352 | Fixed: [unnoted-twin](bugs/unnoted-twin.md) |
| 2 | Stale, 20002735 and 20004617 | The model's transaction id 0 |
| 1 | Stale, 20004518 | [Fixed](bugs/two-stale-seeds.md). The primary is unlisted while etcd is restored with no node running. |
| 21 | False `LOST` | Some are fixed, and the others are [false-lost](bugs/false-lost.md). |
| 3 | Over 10 s to recover | 20003098 is fixed. 20005589 (scouting) and 20008357 (a member stays dead) are [scout-patience](bugs/scout-patience.md). |

It went on to seed 20,011,599, which makes 429,000 in all. The last 99,800 were at e1e8f7cc, and had five false `LOST` (20009368, 20009686, 20009797, 20011124, 20011414) and no other failure.

## Under the narrower judge
Seeds from 21,000,000 up followed main from e1e8f7cc to f5228dbe, with [clean stops](clean-stops.md). Their 257,000 histories had:

| Failures | Kind | Outcome |
| --- | --- | --- |
| 1 | Stale, 21000485 | Fixed in ceb76a01 |
| 1 | An older look-up, 21005153 | Fixed: [older-list](bugs/older-list.md) |
| 26 | False `LOST` | Not traced: [false-lost](bugs/false-lost.md) |
| 4 | A healthy replica is taken for one with lost log | They resemble [accused-replica](bugs/accused-replica.md). |

## After snapshots, watches and overlays
Each random scenario ran with and without tickets, now including those of snapshots, watches and overlays. The aim was 200,000 histories of each kind. **That was missed:** the search had only the idle time of a machine whose load average was 90 to 200.

| Code | Seeds from | Histories in the plain mix | With `-tickets only` |
| --- | --- | --- | --- |
| d043d1c0 | 910,000,000 | 25,200 | 19,780 |
| With the fixes below, and the model of 8994797d | 910,001,000 | 34,800 | 25,800 |

| Failures | Kind | Cause |
| --- | --- | --- |
| 1 | Stale, 910000238 | The product's. Fixed: [moved-prepared](bugs/moved-prepared.md) |
| 3 | A ticket stays in its token, 910000052 (twice) and 910000267 | The judge's. It read only the ticket's own key, a list that was too long, and that error brings no token. It now draws any key instead. |
| 2 | Reads stay refused, 910000282 and 910001342 | With no interlock, two servers answer as primaries of one timeline: [accused-replica](bugs/accused-replica.md), which is open. |

The model is kinder than PostgreSQL in one way: `COMMIT PREPARED` of a transaction with a ticket waits for the new primary's admission. So the stale read needed a seed with the interlock off, while real servers show it with the interlock on.
8994797d removes that wait, and the second row above ran with it. It was taken back because a directed history in `TestTheInterlock` could then not promote its unlisted member in one seed, and several others promote such members too.
They must first wait for prepared transactions to end, which that commit does for only the one.

## On the release
Seeds from 911,000,000 ran at 7dd62748: 120,000 histories in the plain mix and 87,720 with `-tickets only`.

| Failures | Kind | Cause |
| --- | --- | --- |
| 1 | A stale strict read, 911000031 | The product's. Fixed: [twin-scout](bugs/twin-scout.md). The search was not repeated after that fix. |
| 1 | A snapshot that fits no position, 911001798 of `TestOverlaysAmongRandomFaults/random` | The product's, and **open**: [torn-seed](bugs/torn-seed.md) |
| 1 | `LOST` where nothing was lost, 911000539 of `TestWatchesKeepThePromises` with tickets | Not traced: [false-lost](bugs/false-lost.md) |
| 3 | Reads stay refused, 911000840, 911001018 and 911001889 | They resemble [accused-replica](bugs/accused-replica.md). |
| 2 | One key is not served from memory 10 s after the faults, 911000294 (look-ups, changing copies) and 911000714 (short memory) | Not traced |

## After the fixes for a lone primary
Do new seeds find a wrong read in the new rules for hidden DDL, straddled tables and lost synchronous replicas? The search took 11 minutes on 32 cores.
At 74431066, `-run 'Random|Amid' -first 1270110000 -seeds 1200` made 106,800 histories with no wrong read. Such a search does not yet fail on a false `LOST`.

One history failed to recover: `TestRandomFaultsOfLists -seed 1270110636 -tickets only` leaves a key unserved 10 s after the faults. Its origin limit is 20 and its memory 2 kB, and other keys' fills go on to the end, so the key may only be starved of permits. That is not traced. The seed passes at e2344ae1, where a lone primary's seeds draw differently.
