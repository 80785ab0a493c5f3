# Three warnings

The manual warned of three ways to break a promise or lose rows. We reproduced each on PostgreSQL 18, at 6b06c55.
Two are now guarded, and one stays an assumption.

## Changes of members

The manual asked for one change at a time, 5 s apart. What breaks is the origin limit: two keepers with different lists each hold
a majority of their own, and spend the same share. The tests in `test/e2e/members_test.go` overload a quorum shard that has a limit of 200.

| History | Most reads in a second, before | After |
| --- | --- | --- |
| Both replicas are replaced in four quick reloads | 253 | 192 |
| The same in one reload | 248 | 197; the file is refused |
| The four reloads 5 s apart, while one node has lost etcd | 298, and it went on | 198; the second is refused until that node is back |
| A spare replaces one replica, while a keeper cannot reach the other | 264 | 197 |

Each is one run. The third kept the manual's rule, so enforcing 5 s would not have been enough. The fourth needs no lag from etcd, because the
second keeper keeps its old list for 3 s to spare the shard's entries. With every member in reach it stayed within the limit.

| Option | Verdict |
| --- | --- |
| Every change waits 5 s after the last | Misses the third history. Under `acks: primary` it would also add 5 s of refusals for each further member that a zone's loss takes. |
| Publish a large change in steps | A step would mark out a primary that only changes its address. Under a quorum, one replica could then prove freshness alone. |
| Nodes acknowledge each change, and new keepers wait for that | Closes the 2 s below. But one node without etcd would stop a shard's misses after the change had been accepted. Not built. |
| **etcd lists the rosters that may still be in use, and a change must overlap them all** | Chosen. Most changes never wait. |

The list is written in the change's own transaction, under new keys that older nodes ignore. A node empties it after eight
renewals at which every registered node had its liveness key. Our first version had one key for all shards, which every mark would have had to win in turn.

A spare in a quorum of three does not overlap, and nor does a lone server's new address. Refusing those would break ordinary scripts.
They are accepted when every node is in touch, and the old keeper gives up its locks as soon as it hears, within the 0.48 s that the new one waits.
In the one run, the second of the change had 58 reads rather than 103.

Still open, by reasoning and not by test:

- A node that lost etcd under 2 s before a replacement still counts as in touch.
- A node that was removed for silence is not waited for, or a dead one would block changes for ever. It may still run, with clients of its own.
- An etcd that loses its data loses the marks all at once, and the list with them.

Only a keeper that stops when it loses etcd would close the first two, and then an outage of etcd would stop every fill.

## A restore during a move

`freshet.take` compared timeline numbers, and under a quorum nothing. It took a bucket whose row was gone in all four histories of
`test/e2e/move_test.go`: a snapshot of a lone primary or of a whole quorum, a backup from the middle of the copy, and a second promotion to one timeline.

| Option | Verdict |
| --- | --- |
| A marker written before the copy | A backup from the middle of the copy has it. |
| A marker written after the copy | A mover that reconnects after the restore writes it all the same. |
| A counter raised with every batch | Sound, and exact about failovers. But it changes every mover, and rules out `pg_dump` and subscriptions. |
| Accept a successor that was already running when the copy began | Compares two machines' clocks. |
| **`freshet.timeline()` names the server's run** | Chosen. Every restore starts a server, and the mover's steps stay as they were. |

The price is a needless copy after a clean restart, or a failover under a quorum, which the new primary cannot tell from a recovered backup.
A script that never sets `freshet.copied_on` is now refused after any restart since the set-up, also under a quorum. Letting it pass would have left the default unsafe.

Still open: a rollback of the machine's memory with its disk, and a failover or restore of the *old* shard during the copy. `freshet.release` could check
the latter in the same way, but movers would have to pass it another value.

## A standby that is not listed

We listed three of four servers, promoted the fourth, wrote to it, and read 4 s later. The old primary kept running.

| `acks` | The listed replicas | Plain and strict reads | A read with the write's token |
| --- | --- | --- | --- |
| `primary` | Stay with the old primary | **The old row** | **`LOST`, though the write exists** |
| `primary` | Follow the new one | Refused | Refused |
| `quorum` | Stay, and the new primary still waits for one | No write is acknowledged | |
| `quorum` | Stay, and its `synchronous_standby_names` is cleared | **The old row** | `freshet.token` gives none |
| `quorum` | Follow the new one | The new row | The new row |

So under a quorum it takes a broken declaration as well. By reasoning, it is also enough that the new primary's commits wait for another unlisted server,
or for the one listed replica that the keepers cannot reach. If the old primary's list names the standby, the shard acts as under `acks: primary`.

The keepers cannot see enough. Their role gets a standby's process id, user and `application_name` from `pg_stat_replication`, and its slot if it has one. After
a promotion the row was gone and the slot inactive, exactly as after a clean stop. `pg_read_all_stats` would add an address and positions, but no intent.
A standby that reads the archive, or another unlisted standby, shows nowhere.

| Option | Verdict |
| --- | --- |
| Refuse while an unlisted standby is connected | Stops service for every backup and analytics standby. |
| Refuse once one disconnects | The same, whenever one restarts or a backup ends. A keeper that starts later never saw it. |
| Probe it | The role sees no address, and the address would have no port. |
| Refuse only if it is synchronous | `pg_receivewal --synchronous` is that too, and asynchronous standbys get promoted. |
| Believe a token with a newer timeline | Any client could stop a shard, and reads with no token stay wrong until one comes. |

It stays an assumption in [guarantees.md](../docs/guarantees.md#what-they-assume), and a warning of `freshet doctor`.

## The audit afterwards

At 7c7ab6f, with seed 1, every promise held in one run each of `async-moves`, `operator`, `quorum` and `reused-timeline`.
