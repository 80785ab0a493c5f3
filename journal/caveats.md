# The manual's warnings

The manual warned of ways to break a promise or lose rows. We reproduced the first three on PostgreSQL 18, at 6b06c55, and then went through the rest.
Most are now guarded. [The last section](#every-assumption-that-stays) lists those that cannot be.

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

### Keepers that miss a change

That list was first emptied by the clock: after 4 s in which every node had its liveness key, on the grounds that a key lapses 2 s after
its node has lost etcd. But etcd grants at least 1.5 election timeouts, whatever is asked for. With an election timeout of 10 s a second mark was
accepted while a cut-off node kept the first list. Reading the granted time would have mended that one input, and left the others in this table.

| A keeper misses a change because | Now | Test, in `internal/cluster` |
| --- | --- | --- |
| etcd's lease is long | No clock. Each node writes the revision that its *keepers* follow, and a list stays until all have. | `TestALongLeaseLetsNoChangePastANodeThatIsCutOff` |
| It lost etcd just before a replacement | Nobody spends under the new list until all have said so. This is the option that we had rejected above: it can stop a shard's misses, but only if a node loses etcd in those 2 s, and `status` says so. | `TestNobodySpendsUnderAReplacementUntil...` |
| Its watch stalls | It says nothing, so it is waited for. A read each second finds the stall. | `TestANodeWhoseWatchStalls...` |
| A node starts with an edited file while the others have lost etcd | It greets them, and so knows that they run. If it reaches none, it lists their members as former ones all the same. | None of its own |
| etcd loses its data, or is restored | Nodes keep the newest records, and put them back. | `TestTheLossOfEtcdsDataChangesNoView` |
| Its node was removed for silence, and runs on | A node that loses etcd and a peer together is *adrift*, and needs the lock of every member. The others remember its lists, and if theirs need not overlap one, they need the lock of every member that answers. | `TestARemovedNodeIsAdrift...` |

Which records are newest was first decided by counting all changes. That lost a mark once in 42 runs of a test. A node that had missed the mark put back its own records first,
and the registrations that followed outnumbered the one change that it lacked. Changes of marks and settings now have their own count, which comes first (`TestANodeThatMissedAMarkDoesNotUndoIt`).
If an operator also changes the older records before the node with the newer ones is back, one of the two sets must go, and it is the one with fewer such changes. We rejected keeping the later
by the clock: a node that starts on a restored etcd publishes its file, and would undo every mark since the snapshot.

For the last row we weighed two simpler rules. "Without etcd, also hold the primary's lock" stops fills whenever Patroni shares that etcd, since it then demotes
the primary. And it is sound only if the other keepers need that lock too, which would cost every failover a handover. "Without etcd, stop" turns its outage into ours.

What is left cannot be closed. Suppose that a removed node runs on, and no server of its list answers the new keepers. The cluster cannot tell that from a
dead node, and the node cannot tell it from an outage of etcd beside some dead peers. One of the two would have to stop for ever in the harmless case.
The same holds when etcd has lost its data and no node that remembers it can reach it.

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

That cost a needless copy after any restart, and left a failover of the *old* shard open. Both went when the take began to
[compare the rows themselves](moves.md#the-receipt). The same entry closes most of another caveat, that a wrong `routing` reports rows as absent.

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

## An address that moves

A managed service gives its writer one address, and moves it to the promoted standby. If the old primary lives, it keeps the tier's
connections and goes on proving freshness. Strict reads were stale 30 s later.

| Option | Verdict |
| --- | --- |
| Resolve the name again, and compare addresses | Misses a proxy, whose address stays. |
| A new connection for every probe or strict read | Closes it for strict reads too, at a new backend for each of up to 1,000 a second. |
| Date each proof from the last redial | Sound, but every fill and token that waits for a new proof would wait for a redial. |
| **Redial every 0.4 s, and let a lone member's proofs count for 1.3 s instead of 1.9** | Chosen. |

Our first version only redialed. `TestALoneAddressIsFollowedToAPromotedStandby` then read a stale row past the bound, because proofs
made just after the move were good for 1.9 s more. Usually the new stream's gap hides that by dropping the entries, so the test
keeps a transaction open on the new primary.

That left 0.4 s in which a strict read could miss the new primary's writes, and a token of the new primary got a false `LOST`. Those reads, and no others, now wait for a connection
that was dialed after they began. A keeper has one such dial under way at a time, and all reads that arrived before it share it. So the cost to the primary is bounded by the speed of a dial, whatever the rate of reads.
The median of 200 strict reads, one at a time, rose from 2.4 to 2.6 ms to 13.9 to 15.5 ms (three alternating runs on two crowded cores, with SCRAM and no TLS). Steady strict reads keep one connection after another being made.

We then taught the simulator to move an address (`TestLosses/a_lone_address`), and our first version failed one seed in twelve. The two keepers find the move at different times.
One's dial reached the new primary, and so released a fill that the other had made on the old. A node now counts only what was proved after it heard of the present primary, and by that primary.

Two seeds in 700 broke the 2 s bound. The address moved while a keeper was cut off, and its old connection came back before the next dial. So a lone member's proof is now dated
at most 0.6 s after the last dial, which is what the shorter life of its proofs sets aside. Random faults beside the move found a shard that never recovered: a keeper had reconnected to the old primary, by then a replica, and only primaries were redialed.

A redial that fails stops only those reads. Otherwise a rotated password would stop a healthy shard. What remains is a stale DNS answer, which no client can see through.

### Sessions that were told of a loss when none had happened

The audit's `endpoint` trial once had 107 reports of `LOST`, though writes had stopped a second before the promotion. We had no record of that run, but one WAL record
logged on the old primary just after the promotion gave 67 such reports. PostgreSQL logs one every 15 s. The tokens came from reads: a lone primary's fill is bounded by the end of its log,
which then lay past the fork.

| Option | Verdict |
| --- | --- |
| Bound a fill by the flushed log | A commit with `synchronous_commit` off shows sooner, and the record may be flushed too. |
| Forgive positions past which the stream brought no commit | Says nothing of log that was not flushed or streamed. |
| Bound a row by its `xmin` | An absent row has none. |
| **If two probes have the same snapshot, bound fills by the log's end at that time** | Chosen. No transaction has ended since, so later log changed no row. |

The false alarm remains if any transaction, such as an automatic `ANALYZE`, ends on the old primary past the fork. No node can tell what that changed.

## DDL while a slot is being made

The audit found a new stream that carried no change of its table at all, while its position moved on. Keys stayed wrong for good. The cause is in PostgreSQL, and plain SQL
shows it on 16 and 18. A new slot waits twice for the open transactions, and ignores every commit during the first wait. If DDL commits then, beside an older transaction that is still open
at the second wait, the decoder takes the DDL for aborted, and caches what it looks up. The simulator models our driver's promise rather than the decoder, so it could not have found this.

| Option | Verdict |
| --- | --- |
| The keeper compares the fingerprint before and after | It misses a table that is published now and cached later, and another keeper could copy the slot before the verdict. |
| Move the slot past its beginning before streaming | It needs a later record of the running transactions, and a long transaction holds it back. |
| Make the slot again after any DDL at all | A steady use of temporary tables would keep a shard from ever having a stream. |
| **The stream takes a fingerprint of all published tables before and after, and makes the slot again if they differ** | Chosen. DDL that was undone changes it too. Only a slot that already streams is copied. |

Scouts read the physical log and take their catalog from an ordinary query, so they are not affected. With `track_activities` off no slot is seen to stream, and none is copied.

## DDL that only a replica shows

A primary flushes a commit before it shows it, and may wait a long time in between for its synchronous replica. Another replica can show that commit to a session meanwhile.
For rows this is harmless, since the stream names them. But DDL is not streamed, so the primary's keeper passed its position under the old catalog, and a node that followed it
took the session back to the old row. The keeper did stop when a replica showed it the newer catalog, but it need not hear that replica. The simulator had the history in its
model, and no random seed had met it (`TestAChangeThatOnlyAnUnheardReplicaShows`).

| Option | Verdict |
| --- | --- |
| Trust the primary's stream only as far as a replica has replayed | Sound, but that stream exists for the times when replay is late. |
| Wait until every transaction that was open at that position has ended | One long transaction would stop it, and those often cause the late replay. |
| Look for unfinished writers on the catalog's rows | Attaching a partition marks no row that we know of. |
| Read `pg_locks` at every probe | It takes all the locks of the lock table, hundreds of times a second. |
| **The first, and `pg_locks` only while replay is late** | Chosen. DDL keeps its locks until it shows. A schema or a publication has none, so their rows are looked at too. |

The look took a probe of an idle server from 0.13 to 0.17 ms to 0.34 to 0.41 ms (medians of three runs of 500). PostgreSQL does not show whether a transaction that holds such a lock has flushed its commit.
So a long migration of a cached table, during late replay, holds the shard to its replicas' pace.

## A member that is marked out, and promoted

The mark exists so that a proof need not wait for a member that is down. So no rule can close this: a member that cannot be reached looks the
same whether it is dead or promoted. It can be narrowed. Keepers probe such a member twice a second, and stop proving when it answers as
the primary of a timeline that is not older than theirs.

They do not follow it, because marking out is also how an operator disowns a promotion made by mistake. A keeper tells the two apart
by whether it knew of the promotion before the mark. One that starts later cannot, and takes the safe side.

## A member's wall clock

PostgreSQL compares its wall clock with a deadline to end an idle session, so setting it back lengthens a silent keeper's locks and slot.
TCP's timers are monotonic, and every connection now sets keepalives and `tcp_user_timeout`. That closes it for a keeper that is dead or cut off:
`TestTCPAloneFreesTheLocksOfANodeThatIsCutOff` lifts the server's own timeout and drops every packet, and another prober then gets the lock. A frozen process's kernel still answers, so only the server's own timers can end its sessions. The partner could call
`pg_terminate_backend`, but it cannot tell whose lock that is from a healthy keeper of another list, and the harm is bounded by the clock's step.

## Frozen nodes

| What a frozen node held | Why no timeout ended it | Now |
| --- | --- | --- |
| A table lock and a snapshot, in a fill of large rows | `statement_timeout` does not interrupt a blocked write. | `tcp_user_timeout`, which also counts a closed window. A Unix socket has none, and gets `transaction_timeout`, which PostgreSQL 16 lacks. |
| Idle connections for fills | They had none. | `idle_session_timeout`, and a live node pings. |
| A slot that waited for an open transaction | The replication command ignores `statement_timeout`, and the server expects no word while it waits. | A cancel request, and [the member's other timers](bugs/slot-snapshot.md). The wait goes on with no slot. |

The slot's limit doubles at each attempt, or writers that always overlap for 5 s would keep a shard from ever having a stream.

## A restore that goes unseen

Nodes started a shard over only when a probe showed that its new primary lacked log. The manual assumed that a restore loses more than was
written since the last probe, and is heard of before it has checkpointed. A simulated history that breaks the first assumption (the keepers lose
the primary for up to a second, then all members are restored) served lost rows in about a third of its seeds, well past the bound.

| Option | Verdict |
| --- | --- |
| Compare the restart with all that the node has applied | A replica's stream can bring the new log before the news, so ordinary restarts would empty the shard. |
| Drop entries when the first feed comes from a stream younger than the restart | Built first, and failed the history. A keeper sends no feed until it has passed the node's position, and tokens counted as reached meanwhile. |
| **Keep entries only if a replica ran through the restart, holding all that the node has applied** | Chosen. It replays only what continues its log. Without one no stream survives, so the entries were lost anyway. |

That left the restored replicas, which the keepers could reach before the primary. Their rows were stored in the old incarnation's name.
A member that has started now gives neither stream nor fills until the primary has answered since. The history then passed 600 seeds, and fails at its second without the first rule.

Still open: a machine that is rolled back with its memory keeps its start time, so only a shorter log shows it. Nodes now notice that every time, not once.
Its connections break, so a rollback that is not noticed still costs the streams and, with the gap, the entries. Sessions are not told.

## Losses that no session is told of

| Case | Now |
| --- | --- |
| Tokens shed a write after 2 s by the clock, also when the primary had died 0.75 s after it | Closed: the primary must answer after those 2 s. While none does, tokens keep their parts, up to the usual 512 bytes. |
| Readers after a restore under a quorum | Closed where the node saw the log go. |
| Parts that name no incarnation left tokens by their number | Closed: they are treated as any unknown incarnation is. Nodes that have heard from no primary still write them. |
| The reverse: `LOST` after an asynchronous failover that lost nothing | Stays. A restarted replica cannot say whether it is replaying a commit, so its fill's bound lies one byte into the next record. A fork just there looks like the loss of that commit. The simulator found this in two seeds, and now allows exactly that case. |
| A write older than 2 s | Stays. Any write can be lost to a backup of any age, so a token would have to keep every part for ever. |
| The node never saw the old incarnation, or the primary restarted twice | Stays. It needs a record of where each incarnation took up the log. PostgreSQL keeps none, the tier may not write one, and etcd's would be missing just when no node ran. |
| A token for a whole shard is told on whichever key it reads next | Stays, and the manual now says so. The lost log is gone, so nobody can list its keys. To report each key of the shard once would fail reads of thousands of rows that lost nothing. |

`pg_upgrade` makes a new database system on timeline 1, which looked like the loss of all log. It takes up the log at least a segment past the old end, where
a restore takes it up before that end and `initdb` near zero, so that is the test. A dump that is loaded into a server with more log than the old one passes for an upgrade too.

## The audit afterwards

At 7c7ab6f, with seed 1, every promise held in one run each of `async-moves`, `operator`, `quorum` and `reused-timeline`.

## A pause that the hypervisor hides

A node that is frozen for a minute, with its clock, wakes up believing that its last proof is 50 ms old. Nothing on that machine can tell.

| Option | Verdict |
| --- | --- |
| Compare with the wall clock | A guest's wall clock stops too, and is corrected later, if at all. |
| Clients send their clocks, and the node doubts itself | It would protect stock clients beside a Go client. But any reader could then stop a node. |
| Ask a peer before each answer | A round trip for every hit. |
| **Replies carry the node's clock, and the Go client compares** | Chosen. 13 bytes for each batch of gets. |

The time at which a request was sent, less the node's time at its arrival, can only be lowered by delay. So a rise of over 50 ms beyond 1% of drift
is time that the node lost. The client then declines answers that rest on a proof from before that moment and have less freshness left than was lost.
A false alarm, such as after a slow first reply, therefore costs nothing unless it is of nearly 2 s. The client keeps a node's offset across connections,
since a pause of a second ends them. `TestANodeThatLostTimeIsNotBelievedUntilItHasANewProof` sets the clock back in a proxy; no real hypervisor was tried.

Still open: stock clients, which have no place for a clock, and a Go client whose first word with a node falls between its waking and its next proof.

## Every assumption that stays

A cache can close a case only if something that it can observe differs between the harmful history and a harmless one, or if refusing both costs less than the harm.

| Assumption | The harmless twin | Why we do not refuse both |
| --- | --- | --- |
| [No unlisted standby is promoted](#a-standby-that-is-not-listed) | A backup or an analytics standby disconnects. One that reads the archive never showed at all. | Every shard could have such a standby, so none could be served. |
| [A member that is marked out is not promoted out of reach](#a-member-that-is-marked-out-and-promoted) | It is dead. | Without the mark we do. The mark is the operator's way to say which. |
| [With `patroni`, a promotion does not outlast etcd's history](patroni.md#keepers-that-start-late) | etcd was compacted, and nobody took the key. | That is the default, without `patroni`. |
| [New connections to a lone `url` reach the new primary](#an-address-that-moves) | The address has not moved. | The old primary, the resolver and every new connection all say the same in both. |
| [A removed node has stopped](#keepers-that-miss-a-change) | It is dead. | One dead node would stop a shard's misses for ever. |
| [A primary is not rolled back with its memory](#a-restore-that-goes-unseen) | Its connections broke. | We do drop the entries, unless a scout can read the log in between. Only a record that outlives the rollback could tell sessions, and the tier writes none. |
| [No hypervisor hides a pause](#a-pause-that-the-hypervisor-hides) | No time has passed. | A local reader shares every clock with its node, and a stock client sends none. Only a round trip to another machine for each read would tell, which is what a strict read is. |
| No row was written to the wrong shard while no node ran | The copy of a move that is yet to be taken, or a key that has no row | The owning shard truly has no such row, and the application's own query there finds none. To look further, each absent key would cost a query on every shard, or each start a scan of every table. A check constraint would fail the application's writes and every move's copy. `freshet doctor` samples instead. |
| Without the event trigger, nobody lists a partition with a row filter and takes it out again | A vacuum or an `ANALYZE`, which invalidates the partition in the same way | The row in `pg_publication_rel` is gone, no other row is touched, and `pgoutput` sends nothing for a filtered write. Listing every partition beforehand would leave a trace, but each new one would then stop its table until someone listed it. It takes the owner of the publication, editing Freshet's own object on purpose. |
| A writer's `SET lc_monetary` has two decimals | It has the database's own. | `money` is a count of the smallest unit, and does not record the locale. Freshet prints what any other session would, and no digit is lost. A setting of the database or of a role can be seen, and those we refuse. |
| A move with `freshet.seize`, or without `freshet.check_rows`, copies the right rows | The right rows were copied. | The default compares them. These exist for an old shard that is gone, or too large to compare. |
| [A member's clock is not set back as a keeper freezes](#a-members-wall-clock) | A healthy keeper holds the lock. | No answer is wrong, and the loss ends with the clock's step. |
