# Refusals with no fault, and unused permits

## The problem

[At the real size](where-the-time-goes.md), f422b8d0 refused 398,000 keys in the seconds that count as calm, and took 22 s from cold to absorb 95%. The aims are none, and 16 s.

The limit is a sum. Let each second's reads draw keys by the workload's law, and let the origin give 240,000 of the missing ones a second, chosen at random. Misses then fall under 5% after 13.9 s.
With 190,000 a second, which is the most that the run reached, it takes 16 s. With no limit at all it takes 10.5 s.

## What the samples showed

| Refused keys | When | Cause |
| --- | --- | --- |
| 358,000 | 10 to 25 s after the zone's return | The end of that fault. It belongs to [the heap](room-for-garbage.md). |
| About 33,000 | Bursts in single seconds, even over all shards, counted at healthy nodes | Clients shed them. Their machines lost up to 5 of 8 cores, so we take them for bursts after a stall. |
| About 6,000 | Steadily, on one shard | Both of its keepers were on starved machines. It made 1,700 origin reads a second, where the others made 440. |

In the cold start, from 10 to 15 s, gates refused 350,000 reads a second while 118,000 of the 256,000 permits went unused. A late node had 2,048 reads waiting, each for 105 ms, and so could answer 19,500 a second of the 40,000 that it missed.

**We had guessed that the gates caused the calm refusals too.** Most of those bore the reason `overload`, but a node also counts there what its clients report having shed. The shards' own counts told them apart.
**We had also guessed that permits were wasted on repeats.** By 55 s the origin had been read 4.1 million times, and by the workload's law about 4.3 million keys had been asked for.
In the simulator, with nodes that lost up to 60% of their time, 92% of the permits brought a new row, against 93% with no loss.

## The rules

| Rule | Its own gain | Measured by |
| --- | --- | --- |
| A late node's gates narrow to 256 reads each and not to 32, unless most of its proofs are over 0.4 s old | Not measured | 64 gates then have room for 16,384 reads, as in the run below. A unit test shows only the rule. |
| A hinted key needs no permit, so it gets the room of a hot one | Not measured | A unit test shows only the rule. |
| A want that has to be repeated goes to the other guard, unless that one has lately left a want unanswered too | None refused, against 9.9% | The simulator: 1,800 misses a second of a limit of 4,000, and up to 90 ms on each leg between one keeper and its members |
| A node asks for a copy for as long as it serves hits, and not only while its feed is under 0.5 s late | None shown | The simulator did not reproduce that shard's repeats, with both keepers slow in six ways. |
| A client sheds nothing on arrival while no reply of the last second has taken a fifth of the timeout, since its window is then still doubling | None shed, against 16% | A unit test: the reads of 300 ms at once, with replies that take 120 ms |

A gate's refusal now names the origin limit if the guard is short of permits, even on a late node.

**The first version of the third rule was wrong** (2fb7c232). Each report cleared the note of an unanswered want, so under overload wants went back and forth between the guards. That moved 754 wants of 4,000 calls.

## What the narrow gates were for

They were to leave a starved node time for its proofs. We first did without them altogether (78d8cdb5), since these runs showed no loss. All were side by side, on a crowded machine.

| `cold-short-of-cpu.yaml` on 8 shards: % answered | Before | After |
| --- | --- | --- |
| On eight shared cores, with only the gates changed | 83, 91, 83 | 85, 82, 84 |
| On six | 82, 72, 72 | 89, 71, 71 |
| On three, where the nodes got a quarter of a core in all | Under 1 | Under 1 |

One node of eight processors was also stopped for a part of every 20 ms, and started cold with 100,000 reads a second of 15,000 rows.

| It runs for | Seconds to 95% absorbed: release 0.5 | 811cf404 | After |
| --- | --- | --- | --- |
| 20% | 4, 3 | 4, 4 | 3, 4 |
| 12% | 6, 5, 6 | 7, 6, 4 | 6, 5, 5 |
| 7% | 9, 6, 5, 8 | Over 14, 7, 5, 7 | One run lost, 6, 6, 8 |

So a starved node's cold start is no longer than under 0.5, which [the hits' loops](hit-loops.md#few-processors) had left in doubt.

**That was wrong for several starved nodes that each have few shards.** Another measurement had four of them read 60,000 keys from the origin 203,000 times, against 101,000 before.
A trace showed nodes that were seconds behind with each other's messages. They were sent only the fills that they had asked for, and had the rest read again.
A late timer does not show that, since a machine that merely stalls has one too. Old proofs do. So we next had gates narrow only then (2f8f6b80).

| Four nodes with 15,000 rows; they run for | 811cf404 | Never narrow | Narrow when late | When late, with old proofs |
| --- | --- | --- | --- | --- |
| 15%: seconds to 95% absorbed | 5, 7 | 5, over 10 | 5, 7 | 4, 5 |
| Thousands of origin reads | 20, 18 | 20, 20 | 20, 15 | 19, 17 |
| 10% | 4, 6 | 5, 6 | 5, 6 | 4, 6 |
| Thousands of origin reads | 19, 19 | 22, 23 | 20, 23 | 21, 16 |

The machine's noise is as large as these differences. And in three pairs of `forty-apps.yaml`, whose four nodes were starved beside their applications, that build refused 2.0 to 2.3 million keys against 0.6 to 1.1.
It also had new event loops. With the same gates, those refused 1.9 and 1.6 million against 1.6 and 1.2 on a machine that was too crowded to say more. In one further run each, it refused 2.1 million as it was, 0.6 with the earlier loops, and 0.8 with the earlier gates. So it took both to collapse.
**So a late node narrows its gates as it always did, and only their floor is higher.** With eight shards or fewer, the gates' room is that of 811cf404.

In the real size's cold start, a node's oldest proof of 64 was typically 0.5 to 0.6 s old. We expect most to have been under 0.4 s, but have no sample of them.

## At the real size again

01ccd6c7 had these rules with gates that never narrow, and [more room for garbage](room-for-garbage.md), which by itself had given 14 s on other machines. So this one run does not show the rules' own gain.

| | f422b8d0 | 01ccd6c7 |
| --- | --- | --- |
| Origin reads a second from 3 to 9 s, thousands | 151 to 196 | 220 to 235 |
| The first second with under 5% of the reads from the origin | 17 | 15 |
| From cold to 95% absorbed, s | 22 | 24 |
| Keys refused in the 20 s before the first fault | 39,591 | 30,295 |

One generator's host took 5.5 of its 8 cores, and for a while it could send only a tenth of its reads. It had 1,274,000 of the 1,278,000 refusals from 14 to 35 s, and 29,973 of those in the last row.
The other nineteen had none from 19 to 54 s, and 322 in the last second before the zone was lost. So **both aims are missed as the bench counts them,** and are met or nearly met without that machine.

## What stands in the way

- **A client whose replies take over 200 ms** keeps 256 reads in flight, and sheds a burst. It cannot tell its own starved machine from a node's queue.
- **A want moves only after 300 ms.** Beside a guard that is slow to reach its members, half of the misses are late though none is refused. Only a keeper whose polls are slow stands aside.
- **A guard's bucket holds 30 ms of permits,** so each longer stall loses some. In the simulator, two keepers that were stopped for 30% of the time, 40 ms at once, spent 86% as many as healthy ones. A larger bucket would have to fill more slowly.
- **A shard whose keepers are both starved** has nobody to turn to.
