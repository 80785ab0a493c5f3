# A manual of 26,000 words that a newcomer can read

## The problem

The README and `docs/` had 29,895 words by `wc -w` at d043d1c0, and a new user (a model) could not understand some sentences. Each fixed bug had left a clause, and earlier cuts had squeezed sentences in place of removing any.

## What was tried

| Change | Words saved |
| --- | --- |
| One known issue for each cause and remedy, with a link to each bug in place of its conditions | 1,530 |
| Rewording the guarantees, and linking to rules that another page states | 360 |
| Leaving version 1 of the client protocol, and two frames that only the Go client reads, to their codec. A new client needs neither. | 340 |
| Rewording the other 26 pages, and removing what two pages both said | 690 |
| Moving rare cases from those pages to the journal, and removing more repeats | 640 |

We expected 1,500 words from rewording the other pages, and got under half: a sentence that names its subject is seldom shorter. The guarantees cannot shrink much, since to drop an exception makes a promise stronger.
One page for both Node.js and Python would have saved an estimated 170 words. It was not built, since each reader wants one language.

Some words had two meanings. A *record* is now only etcd's entry, and a token is *recorded* or *unrecorded*. Rows *refill*, and only settings are *reloaded*. *Note*, *deposed* and *seizure* are gone. [The glossary](../docs/architecture.md#words) has the rest.

## A second reading

Another new reader (a model) could not follow 117 sentences from the manual alone, 32 of them in the guarantees. Most had a pronoun with two possible referents, or a verb that was left out. Rewording them and the repairs below added about 250 words, and cuts paid for most.

A comparison with d043d1c0 showed twelve places where shortening had changed the guarantees or the known issues. The worst three:

- "Never for a recorded token" had lost its link to the exceptions, and so promised too much.
- The assumption about copies had lost the IP address, which stands in for the host name without a superuser's set-up.
- The remedy for a woken primary had become "stop that server". [The refusal lasts](bugs/housekeeping.md) until it is marked out or a replica.

## Rare cases that left the manual

These still hold. Others went to the files of their bugs, to [patroni.md](patroni.md#details-for-operators) and to [migrations.md](migrations.md#what-else-a-migration-costs).

**Keepers and servers**

- A keeper may hold both halves of the origin limit for about 2 s after the other was replaced, or for 10 s if the other would not take its half.
- With scouts, keepers read an old primary's WAL to tell writes from an `ANALYZE`, a rollback or another database's commit. Without them, any transaction id that ends there counts as a write.
- A frozen node's locks end after 1 s. Its replication slot goes after 4 s, its `timer` session after 13 s, and its other sessions after about 5 s.
- Shards whose URLs differ only in the database share their `redial` connections, unless the host has several addresses or the server does not see the node's own.
- A member's URL may not have `gssencmode=require`, `requirepeer`, `requiressl`, `sslkeylogfile`, `scram_*_key` or `oauth_*`.
- After a dump or `pg_upgrade`, `SELECT freshet.publish()` checks the rows of tables under 256 MB, as the set-up would.
- A server with one of Freshet's slots does not start under `max_replication_slots = 0`.

**Nodes**

- Nodes that load saved rows accept clients once they have loaded, or after 3 s. One that returns alone after a crash of all refuses some shards for 1.5 s more.
- A node that starts after DDL or a move saves none of a shard's rows until one is written. By our sums, a killed node of 2 GB must replace about two thirds of its rows.
- A cluster's number changes if etcd loses its keys while all nodes are stopped, or a single node restarts with another first URL.
- The HTTP port takes 16 KiB of headers and 64 KiB of body, sent within 5 s. Past 1,024 connections, new ones wait.
- The peer port allows 3 s to authenticate, 1,024 handshakes and 48 MiB of unsent messages. Past those it closes the connection.
- A configuration file may have 4 MiB.
- A command's HTTP request gets 400 if it is wrong, and 401 or 403 for a wrong secret.
- Under Kubernetes, `kill -HUP 1` in each pod takes a renewed certificate with no restart, once the pod has the files.

**Clients**

- A ticket gets `LOST` at its primary's next restart or failover if it was rolled back, or is among the oldest of over 40 that a session gathered with no read.
- For 2.5 s after a move or a migration, a snapshot of several shards waits for a new proof. The Go client counts a snapshot's repeated reads in `Stats.Reread`.
- Protocol version 1, which the Go client and release 0.5 speak, leaves [the placing of keys](../internal/model/placement) to the client. It has a [topology](../internal/edge/wire/topology.go) (kind 8) in place of each holding.
- A client of protocol version 1 asks for watches by `FRESHET 1+watch`, and believes the topology that most nodes send. Clients pass over nodes of release 0.5 for watches.
- Frame 12 lists the shards that have two primaries in service. Frame 14 gives each shard's run and timeline, and whether the node has a usable proof.
- A session that was idle from before a move through the upgrade to 0.6 can get one `LOST`, if that move compared no rows, or if the bucket returned, moved twice more or was split before the upgrade.
