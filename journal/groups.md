# Groups and zones

**Problem.** With two holders anywhere, every client talks to every node ([copies.md](copies.md)), and one zone could take both holders or both keepers.

**Slots.** A node's zone and seat decide its group, and each group gives a slot to its best node by rendezvous. So a lost node takes nothing from the survivors.
The price is uneven groups: of three nodes with two copies, one holds every key. With more zones than copies, each key is in its best zones, since two whole groups
in three zones would give one zone twice the load.

**Keepers.** Seats' low bits ([placement.md](placement.md)) gave 64 shards 16 pairs. Shards are now dealt to each zone's seats by load. At 20 nodes:

| A seat takes first place by | Busiest node: one zone; three | Pairs |
| --- | --- | --- |
| Its first places, with the displaced seat not offered second | 9; 8 | 55; 57 |
| All its places | 7; 9 | 55; 48 |
| **Its first places, with the displaced seat offered second** | **7; 8** | **56; 55** |

Every variant gave the busiest of 8 nodes 5 of 16 shards, where it had 4. Over 2 to 32 nodes and 1 to 128 shards, the busiest now has at most 3 more than its share, and 0.76 on average. The low bits gave 12 and 1.7.
Zones first took turns by their place in a list, and going from four zones to three then replaced both keepers. They now go by name.

**A surprise.** Uneven groups made a flood look modest on the node that saw less of it, and 4% of a modest client's calls failed. A want now counts by its node's share of the slots, and under 1% fail.

**The copies that fit.** The first estimate summed a minute's evictions. But a key leaves again and again, so it followed the rate of reads. On real nodes it also
went on asking for more nodes after `copies` had been lowered enough. It now samples the distinct keys that are still out, and counts only the slots that are held.
Of 24 copies, with even reads:

| Rows over memory | True | The sum, at 3 and 12 reads of each key a minute | The sample, at 5 and 15 |
| --- | --- | --- | --- |
| 1.5 | 16 | 13; 5 | 16; 16 |
| 2 | 12 | 9; 3 | 13; 13 |
| 4 | 6 | 6; 1 | 6; 6 |

Rows that were not read in the last minute do not count, so it can name too many.

**Old clients.** A Go client of 127bfb3 takes a key's two best nodes for its holders, and the second may now be in the first's group. With six nodes and two copies, it failed
29 of 3,643 reads around a kill and 47 of 4,742 around a freeze. The new client failed none, nor did the old one around a kill with `copies: all`.
