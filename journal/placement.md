# Placing slots and keepers

**Problem.** Clients and nodes must compute the same two holders for a slot, and nodes the same two
keepers for a shard, from the list of nodes alone. A change of membership may replace only one of a
pair: replacing both holders loses entries, and replacing both keepers breaks the stream.

**Slots.** Rendezvous hashing gives that, over 1,024 groups of 16 slots. With 20 nodes, each holds
from 1,392 to 1,888 slots against a mean of 1,638. A map for 200 nodes takes 1.6 ms to build.

**Keepers.** The same hash was the first idea, but there are too few shards for it to even out. Dealing
shards out in turn (`shard % nodes`) is even, but moves both keepers of most shards when the count
changes, so it was not built. Instead each node takes the lowest free *seat* when it registers, and a
shard ranks nodes by how many low bits the seat shares with the shard's number. That order ignores the
membership, as rendezvous does. Equal seats fall back to the hash, so both options are in the code.

Shards kept by the busiest node:

| Nodes | Shards | Mean | Hash alone | Seats |
| --- | --- | --- | --- | --- |
| 4 | 4 | 2 | 4 | 2 |
| 8 | 16 | 4 | 6 | 4 |
| 20 | 64 | 6.4 | 13 | 8 |
| 200 | 640 | 6.4 | 13 | 8 |

The cost is one compare-and-swap at registration, and that shards share pairs of keepers: losing two
particular nodes at once takes both keepers from several shards, where a hash would spread that risk.

`go test -v -bench . ./internal/model/placement` prints these figures (32 shared cores, Go 1.26).
