# More rows than one node holds

## The problem

Under `copies: all`, six nodes with room for 2,081 of 9,000 active rows each refused 14% of reads for as long as they ran. With `copies: 2` they refused none. The operator had to know that,
and a fleet of 300 million rows has no setting that is right for long. [An earlier design](copies.md) had left the choice to the operator, since a controller changes the layout just when the tier is busy.

## Two designs

| | A: the copies follow memory | B: hot rows everywhere |
| --- | --- | --- |
| Slots | A node holds fewer as memory gets short | Every node holds all, and is one of two homes for some |
| A client sends a read to | A holder of its key | Its own node, which asks a home if it lacks the row |
| A node applies | The changes to its slots | Every change |
| Needs | Agreement on one number | A lower rank in eviction for other homes' rows |

Both ask [another node before the origin](where-a-fill-goes.md). B is commit f703047b. Its rows of other homes share probation with its own, which flatters A a little when memory is tightest.

**Real nodes.** `tramline-large.yaml --nodes 9 --apps 9 --zones 3 --scale 0.1 --tick 1ms --copies auto`, side by side on a machine with three times more work than processors. One run each, so trust counts and not times.

| | A | B |
| --- | --- | --- |
| Nodes' CPU time in 90 s | **63.5 s** | 102.4 s |
| Absorbed, from 55 s on | **Over 99%** | 98.8% |
| Absorbed 20 s into the cold start | 79.8% | **85.2%** |

`tramline.yaml --nodes 8 --apps 8 --scale 0.07 --cache-mb 150 --tick 1ms`, whose rows fit about three times. One run of all four side by side, on 16 processors.

| | `all`, before | `2`, before | A, which chose 4 and then 2 | B |
| --- | --- | --- | --- | --- |
| Absorbed | 84.4% | 98.4% | **98.6%** | 97.8% |
| Refused | 5.3% | 0.01% | **0.01%** | 0.53% |
| Nodes' CPU time in 60 s | 70.8 s | 40.9 s | **42.7 s** | 64.4 s |
| Seconds to 95% | Never | 30 | 24 | **20** |

Where every node has room for every row, the two are the same. The six nodes of the problem refused no read under A once they had settled, in two runs.

**The larger fleet.** `go test ./internal/lab/sim -run '^$' -bench LargerFleet -benchtime 1x` has 32 nodes in three zones, 30,000 rows read by Zipf's law at 0.8, no writes, and an origin limit of 5% of the reads. One seed.
The monitors' reads are 0.32%.

| The rows fit | 1.5 times: A | B | 3 times: A | B |
| --- | --- | --- | --- | --- |
| Copies | 1 | | 2 | |
| Reads that are hits on the node asked | **100%** | 24% | **100%** | 43% |
| Requests between nodes, for 100 reads | **0** | 78 | **0** | 57 |
| Origin reads | **0.32%** | 1.16% | 0.32% | 0.32% |
| Nodes that apply each change | **1** | 24 | **2** | 24 |
| `lost_s` of the cold start | 12.1 | **10.9** | 11.4 | **10.7** |
| `lost_s` of a dead node | 0.067 | **0.002** | 0 | 0.002 |
| `lost_s` of a dead zone | 1.8 | **0.6** | **0** | 0.06 |

**Choice: A.** Under B most reads of a large fleet wait for a second node, and a waiting read costs about twenty hits. 
A's price is a cold start that loses 6 to 11% more while it finds its number, and a dead node's keys when there is one copy. B would let a local reader find a quarter to a half of its rows, where A leaves it a sixteenth. B also saves clients' packets, since they stay with one node, but the nodes then send those packets to each other.

## When memory is short

| Signal | Why not, or why |
| --- | --- |
| Evictions | Any memory ends up full of finished rows. |
| Rows evicted within a minute of a read, which `status` used | A cold row that is read once counts. And in the larger fleet the row at the margin is read every 90 s, while 13% of reads miss. Both by arithmetic. |
| **Returns: reads that miss a row which twice the memory would have kept** | They are what more memory would save. A sample of evicted keys finds them, at no cost to a hit. |

Returns alone would also follow a shift of the hot rows, which pass through probation too quickly. So the rows that were read within the returns' own interval must also exceed the memory. That ratio sizes the step.
The step goes by the largest share that a node would hold, since four copies on nine nodes in three zones leave one node with every slot.

One node's word lowers the copies, and it takes all to raise them. The number has its own key in etcd, which release 0.5 ignores. While such a node is a member, all go by `all`, as it does.

## Wrong guesses

- **That five calm minutes are a reason to rise.** The first version went 4, 2, all, 4 in the simulator. It copied idle rows into memories that had room only for the busy ones, and the busy copies were dropped from probation.
  By the same rule a pause of the application would have emptied a warm fleet. A rise now needs room for all that was reread in a day, and a copy says whether it is hot.
- **That one estimate would do.** A warming cache has seen few of its rows, so the fleet took six steps: 15, 9, 6, 3, 2, 1. A second fall within two minutes now allows for twice the need. That made four, and saved only 0.35 of 12.4 s.
- **That slots which are given up need no cleaning.** Their entries keep their credit for three laps of eviction, so the sweep now removes them. This was not measured by itself.

## Not done

- A slot's range goes to a node by rendezvous, so with one copy on 32 nodes the fullest should hold about 1.4 times the mean. Released clients compute the same placement, so it stays.
- A number that fell for a passing reason rises only once the rows of that day are gone, or memory is added.
