# Who reads a missing row

**Problem.** A Go client with `DatabaseURL` read missing rows itself, under a lease from a node. Each process opened up to two connections to
each member. With 100 processes and 100 free connections on a replica, ordinary roles were locked out. A client that froze in the middle of a
fill could hold a lock on the table, and a node had to store whatever row a client sent.

| Option | Verdict |
| --- | --- |
| Advise a pooler, as the manual did | The default stays unsafe. |
| `CONNECTION LIMIT` on the role | Clients choose their own role. The rest would fail their fills, and waste permits. |
| The guard lends a few seats, and only their holders connect | It bounds connections, but needs a protocol for seats, and a frozen holder keeps its connection. Rows would still be taken on trust. Not built. |
| **Only the two guards of a shard fill** | Chosen. Connections no longer depend on the number of clients. |

**What it costs.** Nodes already filled by default. On tramline.yaml at `560daca`, nodes took 1.32 cores and the client 1.82 with fills by clients, and 1.76 and 1.53
with fills by nodes (one run). The p99 was 2.1 and 1.9 ms. So the work moves, and a miss has two hops fewer.

**What it gained.** `TestClientsWithDatabaseCredentialsOpenNoConnection` has 100 such clients miss, and finds at most six connections for fills on a member.
Two kinds of frame, a right, the client's circuit breaker and the assumption that clients are honest are gone. Programs that set the option still
compile and work, and so do released clients: a node no longer offers them the right, so they leave fills to it.
