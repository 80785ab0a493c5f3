# Bugs

Each file tells who found a bug, how it showed, its cause, the fix, what that cost, and its test. The open ones are the [known issues](../../docs/known-issues.md).

## Lessons

| Lesson | Bugs that taught it |
| --- | --- |
| **Only positive evidence counts.** A guard that is safe unless it sees a sign of trouble needs a new sign for each history. | [S301](S301.md), [empty-list](empty-list.md), [brief-filter](brief-filter.md), [L302](L302.md), [Z404](Z404.md), [W3](W3.md), [K1](K1.md) |
| **A position means nothing without the log that it is in.** Restores, twins and rollbacks use the same numbers again. | [N25](N25.md), [TH8](TH8.md), [D209](D209.md), [same-number](same-number.md), [TH5](TH5.md), [rolled-back-token](rolled-back-token.md), [K4](K4.md) |
| **Take order from the log, never from a wall clock.** | [set-back-reload](set-back-reload.md), [H503](H503.md), [H509](H509.md), [K12](K12.md) |
| **Ask on the channel that gave the answer.** A pool, a pooler or a name can lead to two servers. | [N602](N602.md), [N509](N509.md), [D204](D204.md), [W3](W3.md) |
| **A name is no identity.** Members, tables, databases and nodes change and swap theirs. | [N3](N3.md), [N4](N4.md), [N16](N16.md), [P201](P201.md), [R404](R404.md), [TQ1](TQ1.md), [L311](L311.md) |
| **A commit is logged, flushed, replicated and shown at four different moments.** | [N9](N9.md), [D12](D12.md), [N601](N601.md), [half-received](half-received.md), [half-shown-ddl](half-shown-ddl.md), [early-row](early-row.md) |
| **What one node remembers is gone when it restarts.** A safety rule needs its fact in the database or in etcd. | [UM2](UM2.md), [TR1](TR1.md), [X401](X401.md), [N36](N36.md), [UQ4](UQ4.md) |
| **When something does not fit, get stricter.** A token that is cut short must still force a new proof. | [shortened-response](shortened-response.md), [TB3](TB3.md), [TN3](TN3.md), [G301](G301.md) |
| **Whatever the set-up's role evaluates is code that runs with its rights:** casts, index expressions, partition keys and triggers. | [F134](F134.md), [F136](F136.md), [X208](X208.md), [owners-code](owners-code.md) |
| **Bound the bytes and the work, not the number of items.** | [S201](S201.md), [N42](N42.md), [N44](N44.md), [TM2](TM2.md), [E302](E302.md) |
| **A shard's or a table's trouble must stay there.** | [P8](P8.md), [UB9](UB9.md), [TU1](TU1.md), [CI7](CI7.md), [N402](N402.md) |
| **A fix by special case breeds the next bug.** Each of these was caused by the fix of another. | [TD3](TD3.md), [TD1](TD1.md), [W404](W404.md), [W706](W706.md), [U702](U702.md), [H705](H705.md) |
| **A test that fails once has found a bug,** in the system or in the test. | [CI19](CI19.md), [CI13](CI13.md), [CI17](CI17.md), [K11](K11.md), [lucky-flaw](lucky-flaw.md) |

## By kind

The kinds are model-labelled, by the words of each title, so a bug of two kinds stands under only one.

| Kind | Bugs |
| --- | --- |
| [Wrong answers, and gaps that could lead to one](#wrong-answers-and-gaps-that-could-lead-to-one) | 252 |
| [A lost write went unreported](#a-lost-write-went-unreported) | 99 |
| [Moves and migrations let rows escape](#moves-and-migrations-let-rows-escape) | 51 |
| [A write that survived was reported lost](#a-write-that-survived-was-reported-lost) | 75 |
| [Clients, cookies and decoding](#clients-cookies-and-decoding) | 139 |
| [Rights and secrets](#rights-and-secrets) | 32 |
| [Writes, migrations or restores were blocked](#writes-migrations-or-restores-were-blocked) | 44 |
| [Needless refusals, delays and refills](#needless-refusals-delays-and-refills) | 223 |
| [Memory, connections and load on the database](#memory-connections-and-load-on-the-database) | 70 |
| [Settings, marks and membership](#settings-marks-and-membership) | 50 |
| [Misleading messages and docs](#misleading-messages-and-docs) | 54 |
| [Tests and rigs](#tests-and-rigs) | 38 |

### Wrong answers, and gaps that could lead to one

- [added-column-refill](added-column-refill.md): An added column sent reads to the database
- [archived-commit](archived-commit.md): A row's upper bound missed a commit that was replayed from an archive
- [backup-as-member](backup-as-member.md): A backup's connection passed for a member's
- [behind-the-facts](behind-the-facts.md): A replica that had not reached the newest facts vouched for a primary's stream
- [blind-keeper](blind-keeper.md): One keeper misses the end of a quorum that the other sees
- [brief-connection](brief-connection.md): A row of a restarted primary was given in the old run's name
- [brief-filter](brief-filter.md): Writes behind a partition's short-lived row filter were missed
- [C201](C201.md): A busy session went back to a late replica at a share of 0
- [C202](C202.md): `rollout` answered from another store
- [C205](C205.md): A session missed its own write on the query's path
- [C206](C206.md): A new process sent sessions back to a late replica
- [C209](C209.md): Another store's part kept a user on Freshet
- [C214](C214.md): A query showed a commit that Freshet then withheld
- [C904](C904.md): Behind Pgpool-II, `GetOn` read a late replica
- [C905](C905.md): `GetOn` trusted a restored former owner
- [C906](C906.md): A session went back from `Get` to `GetOn`
- [C912](C912.md): A streamed Go page used up its own strict part
- [C914](C914.md): A declared length sent the token early
- [changing-probe](changing-probe.md): A probe that met a promotion gave up its connection
- [covered-read](covered-read.md): Under `rollout`, a query went back behind a plain read that followed a write
- [D12](D12.md): A session could go back after reading an asynchronous commit
- [D201](D201.md): A strict read went backwards after a replica had reconnected
- [D203](D203.md): A mark admitted a second writer
- [D207](D207.md): A strict read went backwards after a link had flapped
- [D212](D212.md): Stale strict reads from an unadmitted twin
- [dead-heir](dead-heir.md): Stopping nodes left their clients to a dead one
- [E1](E1.md): `freshet.token` gave tokens for some commits that were not acknowledged
- [E14](E14.md): A filling client's row was never checked
- [early-row](early-row.md): A row was served before the synchronous replica had it
- [emptied-list](emptied-list.md): A strict read missed a write just after the list of standbys was emptied
- [empty-list](empty-list.md): A replica of a hidden twin vouched for the primary's log
- [extension-schema](extension-schema.md): ALTER EXTENSION SET SCHEMA gave a table a cached name unseen
- [F140](F140.md): A negation in `where` was read as its opposite
- [F148](F148.md): A page in another site's frame missed its own writes
- [F150](F150.md): A tool that syncs the schema dropped Freshet's tables
- [F153](F153.md): A setting with no value took its default
- [F169](F169.md): `GetOn` took a logical replica for the primary
- [F170](F170.md): An application that lost its nodes forgot a failover
- [F171](F171.md): `GetOn` read a database that had lost its name
- [fill-under-old-key](fill-under-old-key.md): Just after a primary key changed, a read was answered by the old key
- [glimpse-race](glimpse-race.md): The race detector reported a hit's unlocked copy
- [H409](H409.md): After a restore to before a failover, a strict read went back
- [H503](H503.md): After its clock was set back, a replica's crash went unseen
- [H509](H509.md): A side copy whose clock had been set back passed for a failover
- [half-received](half-received.md): A row was served whose commit the synchronous replica had only begun to receive
- [half-shown-ddl](half-shown-ddl.md): A lone primary's stream left out writes behind DDL that was logged but did not show
- [hasty-store](hasty-store.md): One node with another store's file took the cluster over when all restarted at once
- [held-by-one-shard](held-by-one-shard.md): One sick shard kept clients from the rows of all others
- [housekeeping](housekeeping.md): A deposed primary's `ANALYZE` passes for a write
- [huge-snapshot-retried](huge-snapshot-retried.md): A snapshot that could never fit was told to try again
- [J205](J205.md): Patroni's callback named a deposed primary
- [J206](J206.md): A roll replaced every pod, though none could log in
- [K1](K1.md): An unlisted standby, or a member that is marked out, is promoted while the old primary lives
- [K2](K2.md): A keeper that missed a change of members could spend the origin limit a second time
- [K5](K5.md): Wrong `routing` reported rows as absent
- [K6](K6.md): A failover or restore of the old shard during the copy went unnoticed (also E15)
- [K7](K7.md): A pause that a hypervisor hides from a node's clock (open in part)
- [K8](K8.md): A server borrows a member's name, or the keepers miss a change of the synchronous settings
- [key-types](key-types.md): Keys were read by the types of whichever shard reported last
- [L301](L301.md): Nodes that knew of one shard served the old rows of a moved bucket
- [L305](L305.md): After a change of scope, the old scope's servers were still served
- [L308](L308.md): A table that was added while a shard was down had that shard's rows read as absent
- [L309](L309.md): A member that was restored from a dump admitted itself
- [L311](L311.md): A table's second name served the rows that a move had left behind
- [late-currency](late-currency.md): A change of a role's or the database's `lc_monetary` went unnoticed
- [left-address](left-address.md): A server that a lone `url` had left was admitted
- [left-standby](left-standby.md): A server that its lone address has just left could be admitted
- [left-unlisted](left-unlisted.md): An ordinary new partition left its table read from the database for good
- [local-clock-first](local-clock-first.md): A local read that paused could miss its session's write
- [login-trigger](login-trigger.md): A login trigger changed streamed rows, or kept Freshet out
- [long-statement](long-statement.md): A batch job kept sessions from leaving Freshet
- [M201](M201.md): A former primary's restart ended a record's doubt
- [M202](M202.md): After a power cut, the old primary was named and served
- [M203](M203.md): A lone server's copy took writes with no admission
- [moved-prepared](moved-prepared.md): A session missed its prepared write, which committed where a lone address had moved
- [N10](N10.md): On PostgreSQL 16.3, a write that was open during a restart of the nodes was missed
- [N11](N11.md): A table that Citus distributed went stale, and publishing a columnar table made its inserts fail
- [N14](N14.md): `freshet.token` gave a token inside a writing statement
- [N15](N15.md): `freshet.token` gave a token for a write that no replica had
- [N16](N16.md): Clients, and a node's own `MGET`, moved to another cluster that took a dead node's address
- [N18](N18.md): After a refused `MULTI`, go-redis before 9.23 returned another key's row
- [N19](N19.md): Under `quorum`, a mark let a lagging replica prove freshness alone
- [N20](N20.md): Under `quorum`, a commit that only the asynchronous replica had was served
- [N21](N21.md): A primary that restarted as a standby served commits that only it had
- [N22](N22.md): When Patroni went back to the old leader, its writes read stale
- [N23](N23.md): A replica that was promoted to a lower timeline number passed as deposed
- [N24](N24.md): After `pg_upgrade` of the primary, its old replicas went on proving freshness
- [N25](N25.md): A recovery to before a failover kept discarded rows, and hid new writes
- [N26](N26.md): After a restore, a replica replayed the lost log and its rows were cached
- [N27](N27.md): A replica that a restore had left ahead filled discarded rows after a mark or a restart
- [N3](N3.md): After a partitioned table was renamed, its writes were filed under its old name
- [N36](N36.md): A restored shard's old claim was served after a node's restart
- [N4](N4.md): A database that took another's name, or its place in a `url`, went unnoticed
- [N401](N401.md): Another `Rollout`'s shorter `MaxLag` hid a session's write
- [N402](N402.md): One dead primary sent every shard's reads to the query
- [N406](N406.md): `rollout` could not ask a primary with the application's role
- [N407](N407.md): A primary took a session behind its replica
- [N49](N49.md): Dropping schema `freshet` and setting it up again went unnoticed
- [N5](N5.md): Asynchronous DDL on a lone primary left earlier rows in their old shape
- [N54](N54.md): Bypass answered from an old fill
- [N6](N6.md): A node that was cut off while DDL was done and undone served the dropped rows
- [N601](N601.md): Under `rollout`, a session went back from a commit that was not yet flushed
- [N602](N602.md): Under `rollout`, a session went back between two replicas
- [N603](N603.md): A query of the primary left no note
- [N604](N604.md): A fallback with no session read a late replica
- [N607](N607.md): Under `rollout`, a session's row was absent just after a move
- [N609](N609.md): With the manual's settings, threads of redis-py got each other's rows (a defect of redis-py)
- [N7](N7.md): During `REINDEX CONCURRENTLY`, a fill from a replica reported an existing row as absent
- [N701](N701.md): A query that always reads the primary took a session behind its replica
- [N702](N702.md): A query of the primary left no note beside a new session's first
- [N704](N704.md): After a failed pipeline, Predis 1.1 gave each key another key's row (a defect of Predis)
- [N706](N706.md): A page's `fetch` to a sibling host missed its own write
- [N8](N8.md): The stream ignored a table whose configured name is over 63 bytes
- [N9](N9.md): A commit that is logged just before a stream's start, and shows after it, was missed
- [needless-single-copy](needless-single-copy.md): `copies: auto` gave up the second copy though two would do
- [new-keeper-doubt](new-keeper-doubt.md): Without a superuser's set-up, each new keeper went without the quorum until the next checkpoint
- [O202](O202.md): A failover during a move to another etcd gave stale reads without end
- [O208](O208.md): A restored shard served a bucket's outdated rows
- [odd-databases](odd-databases.md): Four states of a database that Freshet did not expect
- [old-list-twin](old-list-twin.md): A keeper with an old list serves from an unadmitted twin
- [old-promotion](old-promotion.md): A server that was split off long ago was taken for a failover
- [older-list](older-list.md): A replica's slot vouched for writers that only its promotion had ended
- [open-part](open-part.md): An open part stayed in a token whose shard was never read
- [P201](P201.md): A subscriber with a member's name acknowledged commits unseen
- [P205](P205.md): A clone with the name of a cascading member acknowledged commits unseen
- [P206](P206.md): Under a second login, no failover was admitted
- [pooled-packages](pooled-packages.md): Behind a pooler, the packages asked for no token
- [prepared-fork](prepared-fork.md): A prepared commit on a promotion that was passed over was missing from reads
- [Q202](Q202.md): A list broke ties in another order than PostgreSQL
- [Q203](Q203.md): Rows read as absent after a routing label was renamed
- [Q208](Q208.md): A partition that came back was not read
- [R605](R605.md): Under the chart, a literal database password started no node
- [R903](R903.md): Listing a shard's first replica took a session back
- [R904](R904.md): A stalled commit to a newly published table left its replaced row cached
- [refused-format](refused-format.md): 0.5's nodes served stale rows beside new keepers, under an older set-up
- [relayed-stamp](relayed-stamp.md): A subscription's commit vouched for a restored copy, and wrong rows were served
- [removed-triggers](removed-triggers.md): A row that a shard takes without its triggers reads as absent (an assumption)
- [S301](S301.md): A lone `url` that moved to a server which refused the node gave stale rows without end
- [same-timeline](same-timeline.md): A silent member is started as a primary with no promotion
- [saved-after-landmark](saved-after-landmark.md): Saved rows of a discarded migration were served
- [saved-before-drop](saved-before-drop.md): Rows from before a drop stayed on disk, and could be served again
- [scout-currency](scout-currency.md): A scout, or one keeper's stream, overlooked all writes to a table with a `money` column
- [server-currency](server-currency.md): A change of the server's `lc_monetary` went unnoticed
- [set-back-reload](set-back-reload.md): After a primary's clock was set back, a reload passed for none
- [settled-wrong-look](settled-wrong-look.md): A lone primary's positions left tokens too early, or never
- [shortened-response](shortened-response.md): A shortened response let an overlapping one lower its position
- [silent-in-a-queue](silent-in-a-queue.md): A node on a narrow link took its keeper for silent, and had its feed sent twice
- [silent-writer](silent-writer.md): A primary that takes writes out of the keepers' reach passes for dead (assumed)
- [spanless-hit](spanless-hit.md): A hit's answer to a snapshot lacked its span
- [stale-catalog](stale-catalog.md): A migration above read committed went by an old catalog
- [stale-step](stale-step.md): redis-py's repeats of a refused read each waited in full again
- [TA1](TA1.md): A scout overlooked writes from just before `ALTER DATABASE ... SET TABLESPACE`
- [TA2](TA2.md): A copied slot skipped an acknowledged commit
- [TA4](TA4.md): Rows that were moved out of a default partition read as absent
- [TC11](TC11.md): Another cluster's node with a known name replaced the cluster's store
- [TC2](TC2.md): Restarting the one up-to-date node was taken for a rollback
- [TC3](TC3.md): A release at repeatable read missed a write that had got a token
- [TC5](TC5.md): A take with an abandoned release's receipt was served
- [TD5](TD5.md): With a replica marked out, a deposed primary alone proved freshness
- [TD6](TD6.md): An old leader that came back after its mark read stale
- [TE2](TE2.md): A removed shard's part stayed in tokens for ever
- [TE3](TE3.md): On PostgreSQL 16, a token could be from before its commit
- [TE4](TE4.md): A write that came after `freshet.token` committed with the earlier token
- [TF3](TF3.md): A database that was dropped and made again with its oid kept the old one's entries
- [TF5](TF5.md): A paused node that was its own majority served a server that the cluster had left
- [TH5](TH5.md): Undoing a restore was taken for a restart, and the restored log's rows stayed cached
- [TH6](TH6.md): A lagging replica vouched for a restored primary's log, and discarded rows stayed cached
- [TKT4](TKT4.md): The Go client missed what a deferred trigger did to its commit
- [TKW1](TKW1.md): One failover was reported twice to a session with a ticket
- [TL4](TL4.md): Through a relay standby, an unseen restore leaves discarded rows cached
- [TM1](TM1.md): Writes to a partition that moved between two cached tables were missed
- [TM3](TM3.md): DDL with `synchronous_commit = off` left old rows cached
- [TM4](TM4.md): Dropping an unfit partition did not publish its table again
- [TO2](TO2.md): A cluster put back the keys of another whose prefix lay inside its own
- [TO6](TO6.md): A new primary key routed a table by another column
- [torn-seed](torn-seed.md): A snapshot was torn by a migration just after a shard's last replica was unlisted
- [TQ2](TQ2.md): A new standby was taken for a member that was down
- [TQ6](TQ6.md): A standby that was cut off after a segment switch was not noticed
- [TR2](TR2.md): A misplaced row's record was erased while its table could not be routed
- [TR5](TR5.md): Two faults around `freshet.confirm()`
- [TT1](TT1.md): With archiving, a plain restart after a restore passed for the return of the discarded log
- [TT2](TT2.md): After a restore onto another member, a switchover back passed for the return of the discarded log
- [TT6](TT6.md): An upgraded cluster that was started again after a rollback passed for a new upgrade
- [twin-prepared](twin-prepared.md): A prepared commit on a server that was never admitted was missed
- [twin-scout](twin-scout.md): What a scout had read on one twin hid the other's writes after a third promotion
- [twins-audit](twins-audit.md): A twin's write below the fork passed for housekeeping
- [twins-witness](twins-witness.md): A twin's follower vouched for the other twin's log
- [two-stale-seeds](two-stale-seeds.md): Two stale reads in the simulator, one of them the model's
- [TZ3](TZ3.md): A weak commit that named another shard's key was called acknowledged
- [U2](U2.md): With `patroni`, a member that took the leader key and lost it could be promoted unseen
- [U3](U3.md): Three wrong answers in 1.2 million simulated runs
- [UA4](UA4.md): A replica behind an unlisted relay was given another standby's connection
- [UB12](UB12.md): A refused row read as absent while its drained shard was down
- [UB2](UB2.md): A write that committed just after its bucket's release read as absent
- [UB3](UB3.md): A misplaced row that had been refused read as absent after a restart
- [UD3](UD3.md): A database's own `transaction_timeout` kept a half-sent fill alive
- [UD4](UD4.md): A strict read saw a commit that the synchronous replica had half received
- [UE1](UE1.md): A write that commits while its bucket's release is running reads as absent
- [UE2](UE2.md): A session went back behind a row once the last replica was removed
- [uescape-call](uescape-call.md): A call spelled with UESCAPE counted as a read
- [UG1](UG1.md): A keeper that was paused did not learn of a standby that the other saw leave
- [UJ1](UJ1.md): A column that took a cached column's name could not be read
- [UK1](UK1.md): A replica that was removed and promoted at once went unnoticed
- [UK8](UK8.md): Proofs outran the probe of a distant member that was marked out and promoted
- [UM1](UM1.md): Misplaced rows that their owner deleted a few seconds later read as absent
- [UM2](UM2.md): A restarted node called rows absent that had left their owner for a wrong shard
- [UM4](UM4.md): A row that was committed during its bucket's release read as absent behind other writes
- [UN1](UN1.md): etcd's census stayed on an old timeline, and missed a standby that was promoted
- [UN2](UN2.md): Restarted nodes passed over a seized shard's write just after its removal
- [undoing-mark](undoing-mark.md): A mark brings a deposed primary back, though a later one has been promoted
- [unflushed-fill](unflushed-fill.md): A fill of a commit that a crash discarded is served
- [unlisted-prepared](unlisted-prepared.md): A prepared commit on a promoted server that keepers do not await is missed
- [unproved-successor](unproved-successor.md): `rollout.GetOn` read a deposed primary while its successor was down
- [unsatisfied-list](unsatisfied-list.md): Under `*` or a weak default, a row was served that no standby had
- [unseen-restore](unseen-restore.md): Replicas vouched for log that a restore out of the keepers' sight had discarded
- [unseen-upstream](unseen-upstream.md): A cascading replica was verified by log that a restore had discarded
- [untried-login](untried-login.md): A node that had been removed never returned to service
- [unverified-source](unverified-source.md): A guard that streamed from an unverified replica filled nothing
- [UO1](UO1.md): A half-received commit that was replayed from an archive sent sessions backwards
- [UP1](UP1.md): A keeper without etcd served the old primary after a standby that only etcd knew of was promoted
- [UQ2](UQ2.md): A slow marked member's promotion was noticed seconds late
- [UQ3](UQ3.md): Marking a promoted member in, while it was out of reach, put reads back on the old primary
- [UQ5](UQ5.md): Another server under a promoted member's name ended the claim against it
- [UQ6](UQ6.md): A replica whose URL had changed was taken for a removed one
- [V503](V503.md): A grant on a schema passed for its rename
- [V604](V604.md): A latch slept under another parent
- [V801](V801.md): A watched key that was sent again stayed leased under lag
- [V805](V805.md): A migration that stalled on a lone primary tore a snapshot
- [V808](V808.md): A watched key that was sent again kept a replaced row as current
- [V812](V812.md): A migration that stalled on a lone primary took a session back
- [W1](W1.md): A write that was open across DDL which does not wait for it, or DDL that was undone unseen, left wrong rows
- [W10](W10.md): One slip in a move gave wrong rows
- [W13-reindex](W13-reindex.md): Absences outlived the `REINDEX` that brought their rows back
- [W15](W15.md): A partition with a primary key of its own left stale rows
- [W17](W17.md): A wrong entry could not be cleared
- [W2](W2.md): A Go session went back after a multi-get
- [W3](W3.md): A lone `url` moved to a promoted standby, and the old primary went on proving freshness
- [W302](W302.md): A name that was pointed at another relation inherited a silent shard's check
- [W305](W305.md): A mark still ended when its member restarted
- [W4](W4.md): Rows depended on output settings, `money` had the wrong scale, and a table's access method was ignored
- [W401](W401.md): Over a Unix socket, a row that always existed read as absent
- [W403](W403.md): A snapshot took writes if its source's set-up came by a Unix socket
- [W501](W501.md): A side copy was admitted because the primary had been restored to before its fork
- [W503](W503.md): A restarted side copy was admitted after its primary's restore
- [W8](W8.md): A rolled-back savepoint was served
- [W807](W807.md): An old disk undid the drop of a node without etcd
- [X212](X212.md): A setting of Freshet's own role hid a weak default
- [Y301](Y301.md): A direct read hid a session's write from `rollout`
- [Y305](Y305.md): Under Helm, a `where` could not have a text of several words
- [Y405](Y405.md): A query's position left the token while no replica had it
- [Y407](Y407.md): A poll brought back the note that a node had dropped
- [Y411](Y411.md): Without `pg_control_system`, Freshet answers at `Ready`

### A lost write went unreported

- [abandoned-take](abandoned-take.md): No `LOST` for a write on a shard whose take no node had seen
- [C204](C204.md): A fallback hid a lost write
- [C901](C901.md): A lent query dropped a lost read from the token
- [C911](C911.md): A query hid a restore of the store to before a move
- [D202](D202.md): No LOST for a reader after an undone failover
- [D208](D208.md): No LOST after a restore and a restart that no node saw
- [D209](D209.md): No LOST for a write on a twin that no keeper saw
- [early-copy](early-copy.md): No `LOST` after a copy from early in the run
- [garbled-receipts](garbled-receipts.md): A job that altered the receipts hid a lost write
- [H402](H402.md): A crash made a node forget a restore
- [H403](H403.md): A backend's crash hid a dump's restore
- [H404](H404.md): A missing note was not held against a known run
- [H405](H405.md): A write that a silent member's clone had acknowledged was lost with no `LOST`
- [H407](H407.md): A new node missed the restore of an earlier run's dump
- [H410](H410.md): A reader got no `LOST` where the row's writer did
- [H502](H502.md): No `LOST` after a reset of the log that no node saw (an assumption where its file cannot be read)
- [H504](H504.md): A table's restore silently discarded writes that a move had brought
- [H508](H508.md): A seizure was forgotten once its bucket had moved on
- [H510](H510.md): No `LOST` for a database that was replaced while no node ran (the rest is assumed)
- [H601](H601.md): No `LOST` for a read from a run that wrote nothing
- [H602](H602.md): A reset of the statistics hid a restore
- [H701](H701.md): A write after a dump's restore hid an earlier one's loss
- [H702](H702.md): A later write on the former shard hid a seizure
- [H703](H703.md): A read of another key took a seized write out of the token
- [H704](H704.md): No `LOST` after all shards were restored to before a bucket's first move
- [H707](H707.md): A seizure that a restore had undone hid a later one
- [K3](K3.md): A restore or a rollback can go unseen (a token's `LOST` is open)
- [K4](K4.md): A lost write can get no LOST (an assumption where the log cannot be read)
- [L302](L302.md): A restored shard's writes to a moved bucket vanished with no LOST
- [L303](L303.md): No LOST after an older copy was upgraded
- [list-change](list-change.md): A commit just after a change of `synchronous_standby_names` could be taken back with no `LOST`
- [lost-lull](lost-lull.md): A reader in a lull got no `LOST` when the log before the fork was lost too
- [missed-restore](missed-restore.md): A node that missed a restore gave discarded rows in the next run's name
- [N28](N28.md): After a restore, tokens dropped writes that no replica had
- [N29](N29.md): A quorum that was not in force excused a lost write
- [N30](N30.md): Under a quorum, a point-in-time recovery gave no LOST
- [N33](N33.md): `take` missed a restore from a dump
- [N405](N405.md): A query hid that a dump was restored
- [N410](N410.md): A cached page silenced another user's `LOST`
- [N502](N502.md): A cached page still silenced another user's `LOST`
- [N508](N508.md): A query showed a write that a quorum's failover discarded
- [N509](N509.md): A pool that reached two primaries hid a lost write
- [N707](N707.md): A new primary's quorum vouched for a row that only the old one had
- [N708](N708.md): A query of a key that nodes do not serve hid a loss
- [N709](N709.md): A cached page gave an empty session a stranger's past
- [nodeless-seizure](nodeless-seizure.md): With no node, `rollout` missed a seizure or a restore
- [O201](O201.md): No LOST after a dump was restored over the database
- [O901](O901.md): A former owner seized its bucket back with older rows, and its sessions got no LOST
- [O902](O902.md): A move after a restore hid the loss
- [query-only-loss](query-only-loss.md): A write that a session saw only through its query was lost with no report
- [R501](R501.md): A dump without schema freshet was restored with no LOST
- [R502](R502.md): With no event triggers, most restores of a plain table gave no LOST
- [R606](R606.md): A dump with neither schema freshet nor comments was restored with no LOST
- [R703](R703.md): The restore of a table that only look-ups cache could give no `LOST`
- [R913](R913.md): After an unchecked move, a former owner's seizure hides the loss (open)
- [reset-log](reset-log.md): No LOST after pg_resetwal had discarded a write
- [returned-bucket](returned-bucket.md): `rollout` missed a seizure once the bucket had come back
- [rewound-twin](rewound-twin.md): A twin's lost write gets no `LOST` if that server leads again
- [rolled-back-token](rolled-back-token.md): No `LOST` after a rollback with memory (an assumption if no node can see it)
- [same-number](same-number.md): A write on another timeline with the same number got no `LOST`
- [seized-back](seized-back.md): A later seizure hid an earlier one
- [T801](T801.md): A ticket after a table's restore hid an earlier one's loss
- [T802](T802.md): Probes missed `freshet.note_restore()` for 5 s
- [TC7](TC7.md): No `LOST` when a take was undone and the move then abandoned
- [TD10](TD10.md): No LOST after a second restore, from a later copy of the original log
- [TH8](TH8.md): No LOST for a write on a timeline whose number was used again
- [TJ8](TJ8.md): No `LOST` after a lone server's database was restored from a dump
- [TO4](TO4.md): A node that started after a database was replaced gave no `LOST`
- [TO5](TO5.md): An older copy from a template passed for an upgrade
- [TO8](TO8.md): No `LOST` for the last writes to a database that was replaced
- [TY1](TY1.md): No LOST after a recovery to before the shard had its badge
- [TY6](TY6.md): No LOST once the shard that lost the write is removed
- [U1](U1.md): No LOST when Patroni undid a quorum's failover
- [U305](U305.md): A single table's restore is not reported
- [U401](U401.md): A dump passed for the same database on servers from one image
- [U407](U407.md): A restart hid a restore that a node had watched
- [UD2](UD2.md): No LOST after a shard's removal, on a node that had restarted since the failover
- [UI1](UI1.md): One lost write in 128 got no LOST after a restore that was seen late
- [UK2](UK2.md): No LOST and no refusal after a lost shard's buckets were seized from its backup
- [UK4](UK4.md): No LOST for a whole shard's token, after all shards were restored to before two moves
- [UN4](UN4.md): One account of a removed shard hid another with the same number (partly open)
- [unnoted-twin](unnoted-twin.md): A twin's write with no note was kept after the next failover
- [unseen-standby](unseen-standby.md): A lone `url`'s failover took a session back with no `LOST`
- [UP2](UP2.md): A reader got no LOST after a restore, if the log was last seen at a segment's end
- [V401](V401.md): A record that came by a dump hid a loss
- [V403](V403.md): A dump's note hid the loss of a recorded token
- [V406](V406.md): One table's restore was silent in three set-ups (the rest is assumed)
- [V601](V601.md): A dump that followed a rename in one transaction gave no LOST
- [V703](V703.md): An undone seizure hid a real one once the bucket was back
- [V810](V810.md): The example's live page hid a lost write
- [W6](W6.md): LOST comes on another key than the one that lost its write (partly open)
- [W602](W602.md): A node that restarted across a rollback with memory forgot it (mostly open)
- [W605](W605.md): A reset of all statistics hid a reset of the log
- [X401](X401.md): A restarted node takes back a loss that it reported
- [X603](X603.md): No `LOST` after a restore of all data with triggers off
- [Y403](Y403.md): A query hid that one table was restored
- [Y404](Y404.md): A query hid that a seizure lost a write
- [Y406](Y406.md): A replica shows a discarded write after the failover
- [Z404](Z404.md): A restart of all nodes forgot a write that no quorum had

### Moves and migrations let rows escape

- [auto-beside-old-nodes](auto-beside-old-nodes.md): Setting `copies: auto` too early cut a node of release 0.5 off
- [early-scan](early-scan.md): `take` vouched for a copy that had changed since it was read
- [F141](F141.md): A deferred foreign key let a partition's rows in unread
- [L304](L304.md): A receipt left out a table that was renamed away
- [L306](L306.md): An earlier set-up reopened released buckets, and a write was lost
- [L307](L307.md): A shard that was rebuilt from its schema claimed buckets that it had given away
- [L310](L310.md): A shard that was checked under another routing counted as checked
- [late-token](late-token.md): A token with no key, asked for after its bucket's release
- [M204](M204.md): A failover undid a release that had given its receipt
- [N1](N1.md): A migration that wrote rows and then altered the table left them cached as they were in mid-transaction
- [N34](N34.md): `release` trusted a declared quorum
- [N35](N35.md): A shard that was removed and added again claimed its old buckets
- [N37](N37.md): An epoch that was used twice hid a move from a token
- [O203](O203.md): A release beside a rewrite gave a receipt for no rows
- [O206](O206.md): A migration beside a take committed without its triggers
- [O808](O808.md): Rows that a migration brought after a release were deleted with the move's leftovers
- [O809](O809.md): A take accepted a copy in an unlogged partition
- [O903](O903.md): A take after a seizure was taken for a repeat, and compared nothing
- [O904](O904.md): With no event triggers, a partition that was attached during a move lost its rows
- [overtaken-publish](overtaken-publish.md): One migration published a table that another had made unfit
- [Q201](Q201.md): A migration sent as one query dropped the row triggers
- [Q206](Q206.md): Ranges of two types left a table without a bucket test
- [R912](R912.md): A move deletes a row that was loaded with a trigger disabled (open)
- [renamed-in-a-move](renamed-in-a-move.md): A renamed table took writes in a released bucket
- [TA3](TA3.md): After a rolled-back savepoint, a write to a new partition or a newly published table was never streamed
- [take-before-mover](take-before-mover.md): A mover's open delete committed after the take, and the new owner lost the row
- [TC10](TC10.md): `take` vouched for a copy that its own transaction had yet to commit
- [TC4](TC4.md): A move in the middle of the upgrade wrecked the new shard's epoch
- [TC6](TC6.md): No check of routing covered buckets that a shard had once owned
- [TJ2](TJ2.md): A member that was marked out vouched for a move's copy
- [TJ7](TJ7.md): Neither a move nor the set-up checked a table whose routing did not fit
- [TKT2](TKT2.md): The simulator released a bucket under a prepared transaction
- [TO7](TO7.md): A template copy from before a move passed for the run that was confirmed
- [TQ9](TQ9.md): Killed nodes that start together with every database moved take each other for running
- [U402](U402.md): A dump or pg_upgrade left partitioned tables unchecked
- [UD5](UD5.md): A cascading drop of a key's type left its table published
- [UH3](UH3.md): Dropping a typed table's key attribute left it published
- [UM7](UM7.md): Two migrations escaped the event trigger
- [uncached-column-in-a-move](uncached-column-in-a-move.md): A take accepted a copy that lacked a write to a column that is not cached
- [unlisted-after-rollback](unlisted-after-rollback.md): A partition that is added beside a migration which rolls back keeps its table read from the database
- [unraised-format](unraised-format.md): Two releases judged shared memory by different rules, under one format
- [unread-rewrite](unread-rewrite.md): Two migrations changed rows' buckets unchecked
- [unready-fleet](unready-fleet.md): Nodes that started beside an open write transaction served reads, and were not ready
- [unseen-detach](unseen-detach.md): A partition that was detached unseen took writes to released buckets
- [unseen-swap](unseen-swap.md): With no event triggers, a table that was swapped in after a release lost that bucket's rows
- [UR1](UR1.md): A row written during a release hid behind one update, if the node heard of the release first
- [V302](V302.md): Another earlier set-up still reopened released buckets
- [weak-receipt](weak-receipt.md): A move accepted a copy that had lost writes to columns that are not cached
- [X206](X206.md): A receipt left out a table that had no primary key
- [X405](X405.md): pg_upgrade makes an unchecked partition count as checked
- [Z303](Z303.md): A table with unchecked rows still lost its triggers in a move

### A write that survived was reported lost

- [crash-under-load](crash-under-load.md): `LOST` after an ordinary crash during a bulk load
- [doubted-promotion](doubted-promotion.md): A false `LOST` after a promotion and a restart that one keeper missed
- [earlier-epoch](earlier-epoch.md): An ordinary move gave `LOST`
- [false-lost](false-lost.md): A failover that lost nothing gives `LOST` (open)
- [G302](G302.md): Over HTTP, `LOST` never ended while requests overlapped
- [G306](G306.md): Behind a gateway or a fan-out, `LOST` never ended
- [H501](H501.md): A clean restart on a full disk gave `LOST` (open where the log cannot be read)
- [H505](H505.md): Writes after a restored dump got `LOST`
- [H506](H506.md): A recorded write that was back got `LOST`
- [H603](H603.md): A recorded token got `LOST` after a dump's restore was undone
- [H604](H604.md): Writes after an undone restore of a dump got `LOST`
- [H605](H605.md): `pg_repack` gave every session `LOST`
- [H607](H607.md): A new keeper beside a cut primary made a quorum's failover give `LOST`
- [H706](H706.md): After a seizure was undone, every write to its bucket got `LOST`
- [N31](N31.md): A restart under another member name gave a false LOST
- [N411](N411.md): With no node, `rollout`'s `ErrWriteLost` never ended
- [N503](N503.md): A cached page gave each visitor a stranger's `LOST`
- [N505](N505.md): Behind a proxy's own error page, `LOST` never ended (open if it replaces 409 too)
- [node-cancelled-token](node-cancelled-token.md): The Node.js package used a token whose wait had been cancelled
- [nodeless-crash](nodeless-crash.md): With no node, a crash gave readers `ErrWriteLost`
- [old-token](old-token.md): A token that is older than the notes gets `LOST` (open)
- [old-unanimity](old-unanimity.md): A recorded token got `LOST` from a twin that nothing had named
- [R503](R503.md): A migration that copied the triggers gave LOST
- [R506](R506.md): A new partition under a dump's settings gave LOST
- [R601](R601.md): Any login could give every session LOST
- [R602](R602.md): Partitioning a table in place gave LOST
- [R701](R701.md): `COMMENT ON TABLE` gave every session `LOST`
- [R702](R702.md): A move that copied a partition's dump gave the new shard's sessions `LOST` (partly open)
- [R704](R704.md): With no event triggers, a table that was unfit for a while passed for restored
- [R801](R801.md): A new keeper doubts a quorum whose replicas are cut off
- [R802](R802.md): With an uncached column, a token lasts for 10 moves, not 15
- [R914](R914.md): A move that is abandoned beside a migration gives a false LOST (open)
- [rare-alarms](rare-alarms.md): Two histories gave LOST though no write was lost
- [returned-log](returned-log.md): A false `LOST` after a log that had been cut short came back (open for tokens with no record)
- [row-after-lost](row-after-lost.md): A discarded row could follow its `LOST`
- [T808](T808.md): A job on every materialized view made writes slow, and tickets lost
- [T809](T809.md): Two interrupted writers lowered a run's reach
- [T901](T901.md): Release 0.6's set-up, run after going back, gave a false `LOST`
- [T903](T903.md): An idle slot keeps a lone `url`'s tokens from emptying (open)
- [TB1](TB1.md): Another store's node shed a session's token, or called it lost
- [TE1](TE1.md): A false LOST while a dead replica was marked out
- [ticket-alarms](ticket-alarms.md): Beside tickets, other tokens got more needless `LOST`
- [TKT3](TKT3.md): With no node, a restart gave a needless `LOST` after forty writes
- [TT4](TT4.md): With another size of WAL segment, a restart or an upgrade gave a false `LOST`
- [TT5](TT5.md): A node that misses the rollback of an upgrade reports older writes lost
- [U302](U302.md): `LOST` after plain restarts (open for tokens with no record)
- [U602](U602.md): A quorum's failover gives readers `LOST` if both keepers die in it (open without scouts)
- [U701](U701.md): A table that is renamed into place while unfit passes for restored
- [UC3](UC3.md): False LOST for a store that a shard's URL had once led to (open)
- [UC5](UC5.md): False LOST after a new shard took a removed one's number
- [unnamed-timeline](unnamed-timeline.md): A read on a timeline that was never admitted is reported lost
- [V402](V402.md): Every new write got `LOST` after two restores
- [V405](V405.md): `LOST` after a plain crash of a database that had come by a dump
- [V501](V501.md): A table that was made from an edited dump gave LOST
- [V504](V504.md): Dropping a partition under a dump's settings gave LOST
- [V603](V603.md): A recycled partition made a later dump of the schema pass for a restore
- [V702](V702.md): A partition's move by dump still gave `LOST` at repeatable read
- [V806-go](V806-go.md): A Go watch brought lost writes back to its session
- [W13-upgrade](W13-upgrade.md): A clean pg_upgrade gave LOST
- [W406](W406.md): A write just after a dump's restore got `LOST`
- [W502](W502.md): A reader got `LOST` after a clean restart
- [W504](W504.md): A token from a run with no cached write gets `LOST` at a restart (open)
- [W603](W603.md): Copied roles make another store's tokens `LOST` (open)
- [W608](W608.md): A restored base backup gives `LOST` to a read from before it (open)
- [write-after-restore](write-after-restore.md): A write just after a parallel restore got `LOST`
- [X403](X403.md): With no node, caching another table gives `ErrWriteLost`
- [X404](X404.md): One second of refusals gives `ErrWriteLost` at a share of 0
- [X601](X601.md): `pg_repack` after `pg_upgrade` gave earlier tokens `LOST`
- [X605](X605.md): Writes around the set-up that follows a restore of data get `LOST` (open with no event triggers)
- [Y302](Y302.md): A key that nodes do not serve gave a false `ErrWriteLost`
- [Y409](Y409.md): A reader gets `ErrWriteLost` after a run that wrote nothing
- [Y410](Y410.md): A browser was told of a stranger's lost write (open for a crowd of first visitors)
- [Y412](Y412.md): A writer got `ErrWriteLost` twice
- [Y501](Y501.md): With no node, every writer got `ErrWriteLost`
- [Z405](Z405.md): A reader of an untouched row gets `LOST`

### Clients, cookies and decoding

- [A10](A10.md): phpredis and Keyv show a refusal as an absent row (no node can fix it), and the middleware broke WebSockets
- [C203](C203.md): `Decode[[]T]` left a field with no column at zero
- [C207](C207.md): `Transport` dropped the token on a redirect within a service
- [C208](C208.md): Shadow reads passed a value whose Go type would change
- [C210](C210.md): `Commit` failed under `PGSSLCERTMODE=require`
- [C211](C211.md): The browser script dropped one store's token
- [C212](C212.md): A write's error was `Retryable`
- [C902](C902.md): `GetOn` hung on a silent primary
- [C903](C903.md): A write that was rolled back was said to be on the primary
- [C913](C913.md): Holding a response broke Gin's status and headers
- [cursor-commit](cursor-commit.md): A test left out cursors whose commit fails
- [D213](D213.md): `Decode` gave a row another table's types
- [F152](F152.md): The middleware made gin's streaming handlers panic
- [F164](F164.md): Under a tracer, Django's connections stayed unwrapped
- [G301](G301.md): A browser evicted a write's cookie, and the site's login
- [G303](G303.md): `Decode` rounded numbers, and passed on a `bytea`'s base64
- [J207](J207.md): An idle redis-py never found the new pods
- [J801](J801.md): Abandoned token queries used up the primary's connections
- [J802](J802.md): `cache.fetch` ignored its abort signal
- [J803](J803.md): `cache.fetch` turned a POST into a GET
- [J804](J804.md): The Node.js wrapper took streamed rows out of their session
- [J805](J805.md): The Node.js wrapper took `connect`'s callback out of its session
- [J807](J807.md): `end()` overtook a held `COMMIT`
- [J808](J808.md): A late token failed the next user's query
- [J809](J809.md): A ticket made a commit wait for replicas
- [J810](J810.md): A `COMMIT` ignored its `query_timeout`
- [J811](J811.md): A redirect after a failed upload killed the process
- [J812](J812.md): The Node.js middleware dropped headers
- [J813](J813.md): One search term blocked the process for seconds
- [J814](J814.md): A queued request ran in a stranger's session
- [J815](J815.md): A streamed page took its session back
- [J816](J816.md): The Node.js middleware cut a long token's newest parts
- [J817](J817.md): A query's object with private fields failed when wrapped
- [J901](J901.md): The Node.js middleware broke a hijacked response
- [J902](J902.md): `writeHeader` sent no token
- [J903](J903.md): A read that had lost its session hid a lost write (open for jobs)
- [J904](J904.md): A job's session missed a write that a queue ran
- [J911](J911.md): A stranger was told of a lost write in Node.js (open)
- [J912](J912.md): A job's lost write refused all reads with no session
- [joined-watch](joined-watch.md): A Python watch could drop its session's writes
- [late-cancel](late-cancel.md): A late request to cancel hit the next statement in Node.js
- [N12](N12.md): After a crash, `Commit` said that a write was on the primary when it was not
- [N13](N13.md): A commit that succeeded gave an error that was `pgconn.SafeToRetry`
- [N17](N17.md): rueidis cached rows after all
- [N403](N403.md): Unexported fields always compared equal
- [N404](N404.md): A slow response's cookie hid a browser's write
- [N408](N408.md): A shared cache's 304 made a caller drop its token
- [N409](N409.md): `Decode` left a field zero above a deeply embedded `UnmarshalJSON`
- [N41](N41.md): Each `Commit` that timed out left a backend on the primary
- [N501](N501.md): One process locked out a visitor with no login cookie
- [N504](N504.md): Cookies did not reach another host, or come back with another site's `POST` (an assumption remains)
- [N506](N506.md): At 40 to 64 shards, one process's cookies outgrew nginx
- [N51](N51.md): `Commit` deadlocked on megabytes of keys
- [N605](N605.md): At 64 shards, the token's header outgrew nginx (open for one request that touches most of them)
- [N703](N703.md): `Options.CookieDomain` ended sessions at a service's other domains
- [N705](N705.md): A refused transaction leaves phpredis's connection in it for good (a defect of phpredis)
- [node-cursor-token](node-cursor-token.md): In Node.js, a write through a cursor, `COPY` or a queue of statements got no token
- [node-late-ticket](node-late-ticket.md): The Node.js package reported a commit as failed, when only its ticket had timed out
- [node-watch-clock](node-watch-clock.md): A Node.js watch forgot a node's hidden pause
- [numeric-rounded](numeric-rounded.md): Decode rounded a numeric integer into a float
- [prisma-batches](prisma-batches.md): Prisma's batches got no token if a tick's first caller had no session
- [python-cancelled-commit](python-cancelled-commit.md): A cancelled commit could hang
- [python-cut-token](python-cut-token.md): Django's middleware cut a long token
- [query-timeout-token](query-timeout-token.md): A `pg.Query` timed out while it waited for its token
- [t-strings](t-strings.md): Each t-string counted as a write
- [T805](T805.md): Bursts of writes leave more cookies than a proxy takes
- [TB2](TB2.md): The token of a write was lost with its redirect
- [TB4](TB4.md): With redis-py, `get_many` of one key failed
- [TB5](TB5.md): `pgx.BeginFunc` reported a committed write as failed
- [TB6](TB6.md): `Commit` gave nil after a `ROLLBACK` statement, and `ErrUnacknowledged` for a durable commit
- [TB7](TB7.md): `Decode` gave wrong or empty values with no error
- [TB8](TB8.md): A cookie expired before its user heard of a lost write
- [TI2](TI2.md): The cookies of overlapping responses lock a browser out (open across many processes)
- [TI6](TI6.md): Session.Commit on a wrapped savepoint committed the outer transaction
- [TI9](TI9.md): The browser example dropped the method, headers and body of a Request
- [TN1](TN1.md): `Decode` left fields inside a JSON column empty
- [TN2](TN2.md): `Key` spelled a 16-byte id that is stored as text as a UUID
- [TN3](TN3.md): A browser dropped the cookie of a token of about 100 shards
- [TN4](TN4.md): `Commit` succeeded for a retry whose write no replica had
- [TP2](TP2.md): `Decode` put a value in the wrong field if two fields' tags crossed
- [TX1](TX1.md): `Commit` called a retry acknowledged when the primary stopped under its wait
- [TX2](TX2.md): `Decode` passed over the `db` tags of a struct that has `UnmarshalJSON`
- [typescript-bigint](typescript-bigint.md): The JavaScript examples rounded a `bigint`
- [TZ4](TZ4.md): `Decode` garbled a JSON column in a `[]byte`
- [UD1](UD1.md): One member could send a JSON column past its type's `UnmarshalJSON`
- [UH1](UH1.md): A field with no `json` tag still sent a JSON column past `UnmarshalJSON`
- [UH2](UH2.md): A JSON string was read as base64 into a slice of a named `uint8`
- [UJ3](UJ3.md): `Decode` gave wrong fields for three shapes of struct
- [UM6](UM6.md): `Decode` gave an overridden field a column that it did not name
- [unanswered-request](unanswered-request.md): A request with no response stayed open for good
- [uncached-greeting](uncached-greeting.md): The cookie `freshet_jar` kept a shared cache empty
- [UP3](UP3.md): `Decode` gave a composite to `UnmarshalJSON` when a `json` tag fitted another member
- [UP4](UP4.md): `CommitSQL` could outlast its context
- [UR3](UR3.md): `Decode` weighed an embedded field against only one outer field
- [V806-node](V806-node.md): A Node.js watch brought lost writes back, repeated a loss, or gave a lost row
- [V807](V807.md): A Python watch brought lost parts back, or reported a loss twice
- [V809](V809.md): A watch that went on after a fork was silent for ever
- [V813](V813.md): One deeply nested row stopped all of a Node.js process's watches
- [V814](V814.md): A large row on a slow link stopped all of a client's watches
- [W13-decode](W13-decode.md): `Decode` left fields empty
- [W16](W16.md): Tokens were lost between services
- [W706](W706.md): After a refused transaction, phpredis got other keys' rows
- [W808](W808.md): A stopping node redirects clients that are not in cluster mode
- [W809](W809.md): A forwarded read with a bad token got `TRYAGAIN`
- [W810](W810.md): A client that is not in cluster mode cannot watch a key that its node lacks
- [W9](W9.md): `Session.Commit` stored other data than `COMMIT`
- [write-collapse](write-collapse.md): Writes by `Commit` do not recover from a stall (open)
- [Y304](Y304.md): `Decode` refused some large floats for fields of their own width
- [Y306](Y306.md): Notes did not merge in the browser script
- [Y307](Y307.md): With an open part, each overlapping read still left a cookie
- [Y308](Y308.md): With no session, a second redirect dropped the token
- [Y401](Y401.md): Queries alone filled a browser with cookies
- [Y413](Y413.md): Queries of 64 shards outgrow nginx's buffer
- [Y414](Y414.md): A caller without cookies got no token for its write
- [Y801](Y801.md): An interrupted read stopped all later ones
- [Y802](Y802.md): An interrupted read emptied its session
- [Y803](Y803.md): `close()` in a signal handler hung
- [Y804](Y804.md): A streamed body lost the session that it had entered
- [Y806](Y806.md): A commit raised another error than the server's
- [Y807](Y807.md): A committed `atomic` block raised
- [Y808](Y808.md): Pages that only read waited for replicas
- [Y809](Y809.md): A 500 used up a `LOST`
- [Y811](Y811.md): The line for SQLAlchemy missed open connections
- [Y812](Y812.md): The token's query ate notifications
- [Y813](Y813.md): A job's time limit was swallowed
- [Y814](Y814.md): A daemon's first read closed its files
- [Y815](Y815.md): After a fork under gevent, a read gave another key's row
- [Y816](Y816.md): Under gevent, TLS spun on a frozen node
- [Y817](Y817.md): Under eventlet, a write committed and then raised
- [Y818](Y818.md): A pool's ping counted as a write
- [Y819](Y819.md): Stopped event loops were kept
- [Y901](Y901.md): A committed write hung on a silent server
- [Y902](Y902.md): The token's query stranded notifications
- [Y903](Y903.md): One late packet hid a later write's loss
- [Y904](Y904.md): The wrapper cancelled the application's statement
- [Y905](Y905.md): A pool's thread wrote through a view unseen
- [Y911](Y911.md): A read in a pool's thread hid a lost write (open)
- [Y912](Y912.md): A `cache.session` block missed a write that a pool ran (open)
- [Y913](Y913.md): A stranger was told of a lost write in Python (open)

### Rights and secrets

- [A3](A3.md): A reload ignored secrets and certificates, and said that it had reloaded
- [C213](C213.md): A request's own token followed a redirect to another host
- [F134](F134.md): Any login ran its own code as the set-up's role
- [F136](F136.md): A table's owner ran code as the set-up's role
- [F137](F137.md): A mover had any table granted to itself
- [F138](F138.md): Any role stopped a shard's misses with two advisory locks
- [F142](F142.md): A list stored a column that `columns` left out
- [forged-mending](forged-mending.md): Any role could turn the event triggers off
- [G304](G304.md): A YAML tag made a variable's name the secret
- [G307](G307.md): A reload ended while nodes still returned a removed column
- [helm-tag](helm-tag.md): Under Helm, a variable's name still became the secret
- [lent-session](lent-session.md): Any role's code passed for the administrator in whose session it ran
- [N608](N608.md): The browser script followed a redirect to the address behind a proxy
- [nodes-code](nodes-code.md): A table's owner and the nodes' role could together run code as a mover
- [owners-code](owners-code.md): A table's owner can run code as the nodes' role or a mover
- [pending-detach](pending-detach.md): A table's owner could run code as a node or a mover during a concurrent detach
- [proxys-redirect](proxys-redirect.md): The script's token followed a proxy's redirect to another host
- [renamed-identity](renamed-identity.md): An owner's DDL could commit while the event triggers were silent
- [renamed-under-a-read](renamed-under-a-read.md): The set-up's read could reach another table of the same name
- [restored-rights](restored-rights.md): A restore without privileges opens Freshet's functions
- [strangers-lock](strangers-lock.md): Any role could hang every step of a move
- [strangers-trigger](strangers-trigger.md): A stranger's trigger holds up a set-up
- [T804](T804.md): Any role could write `freshet.released`, and hang a take
- [T902](T902.md): A stranger's prepared query holds up a take (open)
- [TQ4](TQ4.md): A rollout showed the columns of a table that an edit had added without them
- [U503](U503.md): A stranger's lock failed a set-up, which did not name it
- [V305](V305.md): Any login could hold up migrations
- [V306](V306.md): Any login hid one cluster from another
- [V505](V505.md): An ancestor's partition key ran as the reader
- [V804](V804.md): One Redis connection took all of a node's room for watches
- [W12](W12.md): A removed column, a password or a key could leak, and `tls` and `AUTH` were accepted to no effect
- [X208](X208.md): An owner's partition key ran as the set-up's role

### Writes, migrations or restores were blocked

- [confirm-savepoint](confirm-savepoint.md): `freshet.confirm()` did nothing under a savepoint
- [F139](F139.md): An implicit cast to text stopped the set-up
- [F160](F160.md): `keep_reads` lets a list's index go
- [F161](F161.md): `keep_reads` says that a concurrent drop is undone, and leaves the index dead
- [F162](F162.md): `keep_reads` has only some of the nodes' rules
- [flusher](flusher.md): No move was possible after a failover on PostgreSQL 16
- [H3](H3.md): The publication made the application's updates fail
- [H7](H7.md): The set-up stopped a subscriber of all tables
- [L813](L813.md): Probes delayed the application's writes beside a job with many locks
- [missing-chunk](missing-chunk.md): `VACUUM FULL` failed with "missing chunk" beside a paused node (PostgreSQL's own)
- [move-deadlock](move-deadlock.md): A move deadlocked with a migration of two tables
- [mover-confirm](mover-confirm.md): A mover of the last release could not call `freshet.confirm`
- [O205](O205.md): Tokens failed during an upgrade's set-up
- [O207](O207.md): A primary that crashed in a move failed its recovery
- [O802](O802.md): Release 0.5's program in Patroni's callback cannot read `copies: auto`
- [O804](O804.md): After etcd is restored under running nodes, the next failover takes no writes
- [O805](O805.md): An added shard's set-up silently switched tickets off
- [O806](O806.md): After a dump was restored into PostgreSQL 18, updates of a table with a generated column failed
- [Q205](Q205.md): A lock's time-out left a table that took no update
- [R604](R604.md): A superuser's first set-up failed if another role owned the database
- [R608](R608.md): Dropping one table's partition failed another's migration
- [restore-deadlock](restore-deadlock.md): A probe could fail a restore
- [silent-scout](silent-scout.md): A stalled scout held up a recovery for longer than its patience
- [TE5](TE5.md): The set-up broke `pg_dump` by the database's owner
- [TI4](TI4.md): A pipeline of failing MGETs held up the whole node
- [TL2](TL2.md): A replica that was out of service and behind blocked every move
- [TO3](TO3.md): The event trigger made `pg_restore` of a schema fail
- [TP4](TP4.md): A query that dropped one table from the publication and added another still failed
- [TR6](TR6.md): No bucket could be moved beside an event trigger that forbids drops
- [U306](U306.md): An older dump cannot be restored over an upgraded database in one transaction (open)
- [U403](U403.md): A partition that was left unlisted held up another table's
- [U702](U702.md): Migrations of two tables with code of the nodes' role can deadlock
- [UE4](UE4.md): A set-up beside a dump held up tokens for 10 s
- [UJ2](UJ2.md): DDL on an inheritance parent broke a cached table's updates
- [V303](V303.md): Reading a table as its owner refuses three commands
- [V502](V502.md): A schema's change of owner locked its cached tables
- [V506](V506.md): Concurrent indexes failed each other at serializable
- [V507](V507.md): A parallel restore of a cached partitioned table deadlocked
- [V605](V605.md): A side copy was held after each restart, with no lasting remedy named
- [V701](V701.md): A set-up failed if its role had no right to a column's type
- [V704](V704.md): Two builds of indexes deadlocked on a table with code of the nodes' role
- [W404](W404.md): A restart of a server with two addresses held its writes
- [W405](W405.md): A new partition waited for another table's migration
- [W601](W601.md): A token within `BEGIN` held up `CREATE INDEX CONCURRENTLY`

### Needless refusals, delays and refills

- [accused-replica](accused-replica.md): A healthy replica stays accused of lost log
- [astray-promotion](astray-promotion.md): Promoting a replica that was ahead of a restore kept the restored log's rows
- [busy-promotion](busy-promotion.md): A keeper closed the one stream that outlives a failover
- [changed-password](changed-password.md): A lone server's new password refused strict reads
- [CI17](CI17.md): A new keeper made a stranger of a connection that the last one saw a replica leave
- [CI2](CI2.md): A large row that arrived slowly failed its fill
- [CI5](CI5.md): A node took its own work on a large row for the member's silence
- [CI9](CI9.md): A distant or busy member was never probed
- [copies-backlog](copies-backlog.md): A starved node's proofs can lapse once in a cold start
- [D205](D205.md): A promoted standby was not admitted once it was listed
- [dead-poolers](dead-poolers.md): Misses were refused while the replicas' poolers were down, though the primary's worked
- [E24](E24.md): An emptied, restored or replaced etcd lost marks and bypass
- [E301](E301.md): A list over many partitions was never served
- [E302](E302.md): One multi-get of large rows made keepers hang up on healthy nodes
- [etcd-election](etcd-election.md): Misses wait for etcd's election when a member is lost too (open)
- [F145](F145.md): A margin on every sequence stopped a shard's reads for good
- [F146](F146.md): An application's event trigger failed migrations of cached tables
- [F147](F147.md): Beside `auth_delay`, a change of password stopped a lone server's misses
- [filled-while-away](filled-while-away.md): A returning node skipped rows that were filled while it was away
- [forked-shares](forked-shares.md): At a promotion both keepers let go of their shares, and no miss was filled for a second
- [guard-without-scout](guard-without-scout.md): Just after a pair loses its replica, a keeper that cannot fill may become the guard
- [H10](H10.md): One long token stalled a client, and a foreign part never left its session
- [H401](H401.md): An `ANALYZE` on a deposed primary still stopped the shard
- [H406](H406.md): A node that had been lost together with etcd stopped all reads when it returned
- [H408](H408.md): A quorum never served after a restore to before its failover
- [H507](H507.md): In a Turkish locale, a token waited for too few replicas
- [H6](H6.md): An overloaded node answered nothing
- [H606](H606.md): A reset of one kind of statistics made a restart count as a crash
- [hangup-during-join](hangup-during-join.md): A `SIGHUP` that came while a node was joining was lost
- [hasty-return](hasty-return.md): A node took a failover for undone, and dropped right entries
- [hot-large-rows](hot-large-rows.md): Snapshots of busy rows with a large value were refused
- [J201](J201.md): A primary that returned at a new address was refused for good
- [J202](J202.md): A replica that returned and was promoted was never admitted
- [J204](J204.md): A stopping node failed multi-gets
- [J208](J208.md): The removal of a dead replica refused misses
- [J209](J209.md): Stock clients left a zone that had a node
- [J210](J210.md): A roll failed stock clients' reads
- [J211](J211.md): A primary's crash under Patroni empties a quorum shard
- [jobs-on-many-shards](jobs-on-many-shards.md): Jobs on several shards at once dropped whole tables
- [joining-for-ever](joining-for-ever.md): One of a cluster's first nodes could never join again
- [just-listed](just-listed.md): A member that is promoted just after it was listed was not admitted
- [K12](K12.md): A step of the wall clock shifted a read's deadline, and a waiting reload dropped passwords
- [K9](K9.md): Reads stop when a primary dies in the middle of a WAL record
- [L802](L802.md): Beside a large open job, ordinary commits dropped rows that nobody wrote
- [L804](L804.md): Large rows never fitted the advised memory
- [L805](L805.md): One commit hung both keepers
- [L809](L809.md): A lone node gave up its only stream beside an open transaction
- [L810](L810.md): Beside a large open job, hits became 200 times slower
- [L811](L811.md): Large rows that nobody read evicted rows that were being read
- [late-first-fill](late-first-fill.md): A lone node's first miss timed out
- [late-holder](late-holder.md): A node joined without the copies of a holder whose feed was late
- [late-recovery](late-recovery.md): A fill was turned away just after its table had recovered
- [lingering-name](lingering-name.md): A replica's lost connection voided the quorum
- [lingering-writer](lingering-writer.md): A session whose statement failed in node-postgres got the next user's token
- [lone-scout](lone-scout.md): A shard with no replica got no scout for late decoding
- [lost-release](lost-release.md): A bucket is refused when it returns to a shard that lost a release (open)
- [mixed-fingerprints](mixed-fingerprints.md): Keepers of two releases gave one catalog two fingerprints
- [moved-while-waiting](moved-while-waiting.md): A client that is not in cluster mode got `MOVED` under `copies: auto`
- [N2](N2.md): DDL that committed while a new slot waited was never seen by its decoding
- [N32](N32.md): `take` did not wait for rows that were copied with asynchronous commits
- [N38](N38.md): After etcd had been emptied, the next edit of a file was dropped
- [N46](N46.md): After a split, restarting nodes locked each other out
- [N47](N47.md): An announced member that never answered stopped the shard for good
- [N52](N52.md): A pipeline of 10,000 commands with tokens was reset
- [N53](N53.md): A node that was cut off kept its stock clients
- [N56](N56.md): One refused name of a table that is cached twice made every write empty the shard
- [N58](N58.md): A long `Timeout` delayed redials
- [N59](N59.md): A row that took over 1 s to arrive could never be read
- [N60](N60.md): A slow but steady reader was closed
- [never-admitted](never-admitted.md): A promoted member is not admitted after a restore of etcd
- [no-successor](no-successor.md): A failover just after a cut needs a command
- [other-stores-parts](other-stores-parts.md): A small store refuses a token of a large one
- [P11](P11.md): A join while etcd was split stopped reads
- [P202](P202.md): A quorum of two served no miss once a member was lost
- [P203](P203.md): With its only synchronous replica down, a shard serves no miss (open without scouts)
- [P208](P208.md): An old primary that merely started again stopped all reads
- [P8](P8.md): A frozen shard failed another's misses
- [passing-disk-error](passing-disk-error.md): A passing error deleted saved rows
- [pending-list](pending-list.md): A quorum was believed before commits waited for it
- [postponed-beat](postponed-beat.md): A fill fails on a connection that its member has ended as idle
- [prisma-strangers](prisma-strangers.md): Under Prisma, a session got another user's token
- [proofless-guard](proofless-guard.md): A keeper with no proof kept its share, and half of the misses were refused
- [Q204](Q204.md): Another table's writes emptied a partitioned table
- [Q209](Q209.md): Two harmless migrations dropped every row
- [R10](R10.md): Keepers that lost the store were not replaced
- [R11](R11.md): An etcd that restarted empty emptied every shard
- [R12](R12.md): No fill succeeded 45 ms from the store
- [R13](R13.md): A serializable default refused every miss
- [R16](R16.md): Ordinary writes ended every scout at the same commit
- [R4](R4.md): Restarts beside an open transaction left a shard with no stream
- [R402](R402.md): After etcd was emptied in an upgrade, new nodes awaited the old ones for good
- [R403](R403.md): A def741c node discarded a new keeper's catalog
- [R504](R504.md): A quorum was refused once Patroni had demoted its primary
- [R505](R505.md): A table's dump from before a move was restored as an empty table
- [R6](R6.md): A large column that is not cached, or a keeper's restart during late decoding, emptied the shard
- [R7](R7.md): Reads stop after Patroni's promotion in strict mode
- [R901](R901.md): A quorum refused all misses once a commit had waited for 20 s (open for new streams)
- [R902](R902.md): After a pair had lost its replica, a scout's restart refused all misses (open if the probe reconnects too)
- [R911](R911.md): Beside a job, a probe's new connection has a primary's misses refused (open)
- [raced-leave](raced-leave.md): A node that stopped just after etcd had lost its data failed to leave
- [reload-doubt](reload-doubt.md): Without a superuser's set-up, any reload of PostgreSQL suspends the quorum (open)
- [repeated-piece](repeated-piece.md): A node that changes streams can ask for a piece of the feed again (open)
- [replica-address](replica-address.md): A replica's address that moved to another server was not followed
- [restore-during-join](restore-during-join.md): A node never joined if etcd was emptied or restored as it started
- [reused-snapshot-waiter](reused-snapshot-waiter.md): A stopping node could panic over a snapshot's late read
- [revived-cluster](revived-cluster.md): A stopped cluster that came back admitted a primary behind its successor's back
- [role-timeout](role-timeout.md): A role's or the database's `transaction_timeout` ended streams
- [S202](S202.md): A restart after ADD COLUMN refilled every row
- [S205](S205.md): A busy client sent half of its reads out of its zone
- [scout-patience](scout-patience.md): A node waits 8 s for a scout that says nothing (open)
- [silent-keeper](silent-keeper.md): Reads waited 2.5 s at a failover during an upgrade
- [slow-dispute-end](slow-dispute-end.md): A disputed key stayed refused for over 0.6 s after its second primary had stopped
- [slow-fingerprint](slow-fingerprint.md): A probe waits for a walk of all partitions
- [slow-recovery](slow-recovery.md): Saved rows were refused when PostgreSQL took a minute to return
- [stuck-rejoin](stuck-rejoin.md): The nodes of a zone that came back stayed joining
- [TB9](TB9.md): Adding a nullable `money` column dropped all of the table's entries
- [TC12](TC12.md): A move's copy could make nodes refuse a table's absent rows until the take
- [TC8](TC8.md): A rollout never took effect if etcd lost its data half way
- [TD1](TD1.md): N20's fix refused written keys while the synchronous replica could not tell how far it was
- [TD3](TD3.md): N27's fix emptied the shard when Patroni restarted a crashed primary
- [TD4](TD4.md): A primary that was marked out on purpose stopped the shard at a keeper's next start
- [TD7](TD7.md): A member's lingering connection was counted as an unlisted standby, and stopped the shard
- [TD8](TD8.md): A backup with a name of its own stopped the shard when it ended
- [TD9](TD9.md): The primary vouched for a commit whose wait was cancelled
- [TF6](TF6.md): After etcd had been emptied, a node with an old file founded the settings
- [TH1](TH1.md): The refusal for a misplaced row outlasted the row, for ever
- [TH2](TH2.md): Replacing a replica in one reload stopped the shard's reads
- [TH3](TH3.md): Listing a new member made the keepers forget an unlisted standby
- [TH4](TH4.md): A healthy replica stayed astray until it restarted
- [TH7](TH7.md): The copy of a normal move made nodes refuse absent keys of every bucket
- [TH9](TH9.md): Under a quorum, a restore to before the last failover is not followed
- [TI3](TI3.md): One Redis client's flood of misses failed the other clients of its node
- [TI5](TI5.md): A lone pipeline of multi-gets was refused on an idle cluster
- [TI7](TI7.md): Clients that stalled in small requests shut out large replies
- [TI8](TI8.md): A Redis session that only committed was refused for good
- [TJ1](TJ1.md): A take by the tables' owner waited for no standby
- [TJ11](TJ11.md): A member that came back without its name was counted as an unlisted standby
- [TJ13](TJ13.md): A new node at a dead node's address rejected itself, and exited
- [TJ4](TJ4.md): Removing a lost replica stops the shard's reads up to a minute later
- [TJ5](TJ5.md): Replacing a marked replica in one reload stopped the shard's reads
- [TK1](TK1.md): A joining node whose file had a placeholder for a date stopped every read
- [TK2](TK2.md): A rollout that replaces a replica ends with every read refused
- [TKT1](TKT1.md): A set-up waited for the tickets of other tables
- [TKT5](TKT5.md): A commit with a ticket was called acknowledged after its list of standbys was emptied
- [TL3](TL3.md): A renamed member counted as an unlisted standby
- [TP1](TP1.md): An open part made a session's reads of all keys wait for a lagging shard
- [TP3](TP3.md): A retry that took a transaction id still waited for no replica
- [TQ3](TQ3.md): Restarting a nameless replica in a container stopped the shard
- [TQ5](TQ5.md): A named backup that was read slowly stopped the shard
- [TQ7](TQ7.md): A record that only counts standbys stopped a shard with a member down
- [TR3](TR3.md): A late copy kept the refusal for another row going
- [TR8](TR8.md): With many buckets, a bulk transaction dropped tables
- [TR9](TR9.md): A shard was refused after an ordinary failover or restart, because another was down
- [TS1](TS1.md): A slow clean shutdown of a quorum's primary stopped all reads
- [TS2](TS2.md): A crashed primary that Patroni restarted in place emptied the shard
- [TS3](TS3.md): Ordinary faults were taken for a rollback, and emptied the shard
- [TU1](TU1.md): A long run of DDL on one cached table stops all reads of its shard
- [TV1](TV1.md): A member that rejoins through a new slot passes for an unlisted standby
- [TV2](TV2.md): A named replica's lost connection becomes an unlisted standby after two minutes
- [TV3](TV3.md): A listed replica with the primary's name and no slot passes for an unlisted standby
- [TW1](TW1.md): With no replica and no stream, one open transaction stopped all reads (partly open)
- [TW2](TW2.md): A replica with old timeline to replay passed for an unlisted standby
- [twin-followers](twin-followers.md): A quorum stays refused after two promotions at one position (open)
- [TZ1](TZ1.md): A run of new labels, or of table replacements, refused the misses of the shard's other tables
- [TZ2](TZ2.md): No stream started while DDL committed more often than a slot takes to make
- [TZ5](TZ5.md): With thousands of partitions, a run of DDL refuses the shard's other tables (open in part)
- [U304](U304.md): A marked-out member kept nodes from joining
- [U404](U404.md): A load with the triggers off counts as checked after its check has failed
- [U405](U405.md): A change to a role with its own password refuses reads
- [U504](U504.md): A look-up's hot keys were refused after the last fault (open)
- [U601](U601.md): A failover beside a shard that is down leaves reads refused (open)
- [UA3](UA3.md): A late reply from the primary made a stranger of a replica that reconnected
- [UA6](UA6.md): A diverged member with a slot and the default name was taken for an unlisted standby
- [UA7](UA7.md): A keeper that missed `freshet promoted` brought the refusal back
- [UB1](UB1.md): A split of buckets turned a refused row into an absent one
- [UB10](UB10.md): Fills failed for a role that was granted only the cached columns
- [UB9](UB9.md): One dead shard stopped reads of a healthy one
- [UC1](UC1.md): A dead primary's unsent log got misses refused
- [UC2](UC2.md): A reset of statistics passed for a rollback
- [UC4](UC4.md): Strict reads of all keys were refused while one replica lacked a dead primary's last commit
- [UE3](UE3.md): With no replica and no stream, DDL on one cached table has all tables refused
- [UF1](UF1.md): Beside overlapping writers and DDL, a replica's stream takes minutes to start
- [UG3](UG3.md): A stall in a replica's handshake makes a stranger of it
- [UJ4](UJ4.md): With `quote_all_identifiers`, a sharded store refused all reads
- [UM3](UM3.md): Keys stayed refused for minutes after their copies were truncated
- [UN3](UN3.md): A split ended the refusal on some keys of a seized and removed shard
- [UN5](UN5.md): A shard that once had a replica is refused beside a batch job at every later start
- [unprintable-default](unprintable-default.md): One table's default stopped every probe of its shard
- [unrecorded-failover](unrecorded-failover.md): A quorum that fails over while etcd is down is refused (open)
- [unsaved-patch](unsaved-patch.md): A lone node saved no row that awaited a new column
- [unseen-end](unseen-end.md): A client never reconnected after all nodes had stopped
- [untraced-seeds](untraced-seeds.md): A spot check accused a right entry after a rollback
- [UO2](UO2.md): Bursts of misses on two tables shut out modest clients
- [UO3](UO3.md): A keeper slept past its idle timeout, and lost a new slot
- [UQ1](UQ1.md): A slow member that was marked out had reads refused
- [UR2](UR2.md): Clearing one released bucket ended the refusal for another
- [US1](US1.md): A new primary that had acknowledged writes alone was forgotten once it waited for standbys again
- [UT2](UT2.md): A copy back just after a release has the table's absences refused
- [UU1](UU1.md): Builds that printed the same formats refused each other
- [V404](V404.md): A cancelled wait left a token that claimed a record (open on PostgreSQL 16)
- [V803](V803.md): A busy large row starved new watches
- [W303](W303.md): A side copy was listed during a cut, and stopped the shard afterwards
- [W402](W402.md): A refused `CREATE INDEX CONCURRENTLY` stopped a table's misses
- [W407](W407.md): Over a Unix socket, a look-up's misses were refused at half the limit
- [W408](W408.md): A table counted as checked after its check had failed
- [W5](W5.md): An old oversized fill failed a later strict read
- [W7](W7.md): etcd granted a longer lease than was asked for, so a change of members did not wait for a cut-off node
- [W801](W801.md): A rolling restart after ADD COLUMN lost nearly every row
- [W803](W803.md): A restarted node of five copied nothing from its peers
- [W804](W804.md): A GRANT voided the saved rows
- [W805](W805.md): An open transaction kept a restarted cluster at no hits
- [W806](W806.md): DDL with no later write left nothing to save
- [W812](W812.md): A rebuilt replica voided the saved rows
- [W813](W813.md): A default of 3 kB dropped every row
- [waiting-receiver](waiting-receiver.md): Replay from an archive went unnoticed while the receiver lived
- [woken-primary](woken-primary.md): A woken primary's earlier writes stop its shard (open for their keys)
- [X402](X402.md): Nodes that refuse fail a writer's queries at a share of 0
- [Y303](Y303.md): One update dropped thousands of ordinary lists
- [Y402](Y402.md): A silent primary added 2 s to each query of a replica
- [Y408](Y408.md): Nodes that refused a shard stopped its queries at a share of 0
- [Y502](Y502.md): A failed question about the quorum refused queries for 2 s
- [Z302](Z302.md): A lone `url` had no fills after a failover without etcd
- [Z402](Z402.md): While no replica received the log, an `ANALYZE` stopped all reads

### Memory, connections and load on the database

- [AU2](AU2.md): Quick changes of members used more than 10 WAL senders
- [CI1](CI1.md): Clients that never read took a node to 327 MB
- [CI4](CI4.md): A node crashed when a shard was added
- [CI7](CI7.md): A locked table cost another table its misses
- [D204](D204.md): Two keepers spent the whole limit behind one address
- [E303](E303.md): The monitor spent over a quarter of the origin limit
- [E304](E304.md): Scouts' reports hung a node for every shard
- [F149](F149.md): A tracer's comment cost a token its record
- [frozen-slot](frozen-slot.md): On PostgreSQL 16, a replica can keep a frozen node's unfinished slot
- [H1](H1.md): A frozen node held a table lock and a slot
- [H2](H2.md): Go clients and dead nodes used up a replica's connections
- [H4](H4.md): Many clients that never read took a node to gigabytes
- [H705](H705.md): After a seizure, a read of a reference table crashed the node
- [H8](H8.md): A stream's side connections kept an old password
- [H9](H9.md): With `etcd.user`, every renewal logged in again
- [K10](K10.md): Slots kept more WAL than the 30 s that was promised
- [K13-gate](K13-gate.md): A locked table still cost another table its misses
- [L801](L801.md): A scout's memory grew with a job's savepoints
- [L803](L803.md): The last save of large rows took a node past its memory
- [L806](L806.md): Forwarding large rows took a node past its memory
- [L808](L808.md): Concurrent misses of large rows were each read several times
- [large-default](large-default.md): An added column's default went whole into every node's catalog
- [long-rounds](long-rounds.md): An overloaded node stopped its probes, and lost its connections again and again
- [many-farewells](many-farewells.md): Every node connects to a server that is unlisted while the keepers are silent
- [many-partitions](many-partitions.md): Thousands of partitions stopped all fills, and burned the database's CPU
- [N42](N42.md): One connection's forwarded `MGET`s took gigabytes
- [N43](N43.md): Each waiting read copied a large row
- [N44](N44.md): One cold `MGET` of large rows took a node past its memory
- [N45](N45.md): Each silent connection to the peer port took a thread
- [N48](N48.md): A keeper that was cut off from the cluster, but not from the store, kept or won the origin limit
- [N55](N55.md): One miss cost several origin reads when probes were slow
- [N57](N57.md): After a switch of WAL segments, each read of a session was a fill
- [N61](N61.md): The monitor checked the same few entries
- [P10](P10.md): An oversized row was fetched again and again
- [P3](P3.md): A storm of TLS handshakes let almost no client in
- [P4](P4.md): A cold start with too little CPU answered nothing
- [P9](P9.md): Idle clients used up the descriptors
- [Q207](Q207.md): A long migration took quadratic time
- [R14](R14.md): With the server's connections used up, each update emptied the shard
- [R607](R607.md): A change of etcd's password started a storm of logins
- [reused-pid](reused-pid.md): Lingering connections were told by process id alone
- [S201](S201.md): Writes to large lists hung nodes
- [S203](S203.md): Multi-gets went to the origin while a node warmed
- [S204](S204.md): A stalled primary took a node past its memory
- [slot-snapshot](slot-snapshot.md): Making a slot on a replica held up its replay
- [smart-shutdown](smart-shutdown.md): A smart shutdown never ended beside a healthy node
- [temporary-tables](temporary-tables.md): The event trigger made a temporary table 60 times slower
- [TG2](TG2.md): A fill's cost in the store grew with the number of partitions
- [TG3](TG3.md): A fill that arrived slowly held its table's lock without limit
- [TI1](TI1.md): Idle TLS connections filled the pool for replies
- [TM2](TM2.md): Misses of large rows took a node past its memory
- [TX3](TX3.md): A frozen node's fill keeps its lock behind a pooler, or on a Unix socket
- [U4](U4.md): Under a wildcard, a slot on the primary kept its WAL
- [U406](U406.md): Keepers of two releases emptied every table again and again
- [U408](U408.md): Beside def741c's nodes, one miss cost up to four origin reads
- [U501](U501.md): A smart shutdown waited for fills that came by `fill_url`
- [UB11](UB11.md): A failover sent other shards' absent keys to the new primary
- [UB4](UB4.md): A scan of keys read millions of rows a second
- [UB5](UB5.md): Other shards' absent keys used up a shard's origin limit
- [UB6](UB6.md): Cached absent keys were looked for on the other shards again and again
- [UB7](UB7.md): A large move sent every shard's absent keys to its target
- [UB8](UB8.md): A rolling restart cost origin reads
- [UF2](UF2.md): A locked table's waiting reads cost another table part of a burst
- [UM5](UM5.md): Copies of deleted rows kept an idle node busy
- [unpaid-rows](unpaid-rows.md): A look-up's fill can read rows that it has not paid for
- [UT1](UT1.md): A node crashed on a lost write of a shard that was seized and removed
- [V602](V602.md): A new type for a routing column never got its locks
- [waiting-fills](waiting-fills.md): Misses beside a stalled primary took a node past its memory
- [watch-memory](watch-memory.md): Watches took a node past its memory
- [Z301](Z301.md): One costly key had all of a look-up's misses refused

### Settings, marks and membership

- [A4](A4.md): Nodes that were replaced under new names ignored their file
- [CI13](CI13.md): A second process took the name of a node that was slow to object
- [CI15](CI15.md): A node took etcd's loss of its data for its own removal
- [CI8](CI8.md): A rollout beside an open transaction left both streams on one member
- [cold-on-full-links](cold-on-full-links.md): A tier on full links stayed cold, and read each key from the origin many times
- [extra-beat](extra-beat.md): A slow prober could vouch for a reload for which it had no evidence
- [F167](F167.md): `data_dir: off` saved rows in a folder named `off`
- [F168](F168.md): The sandbox misread three kinds of file
- [forgotten-drop](forgotten-drop.md): Saved rows outlived a spot check's drop
- [forgotten-home](forgotten-home.md): After a power cut, over 16 nodes took their own slots for another cluster's
- [J203](J203.md): A mark ended when its member restarted
- [J212](J212.md): A reload took a certificate that nobody trusted
- [late-watchers](late-watchers.md): A few of a million watchers were told late (partly open)
- [N39](N39.md): After etcd had been restored, an unedited file undid a change
- [N40](N40.md): A keeper without etcd imposed its old `tables` on the other nodes
- [N50](N50.md): Removing one member ended another's mark
- [O801](O801.md): The chart with `savedRows: none` started no pod
- [O807](O807.md): A change of etcd's password refuses reads while a member is down
- [R404](R404.md): A mark ended when its member's URL got another user or option
- [R405](R405.md): A new endpoint of the same etcd made keepers take each other for another cluster
- [same-address](same-address.md): A second process displaced a slow node that advertised the same peer address
- [TC1](TC1.md): A restart with a file that had been copied, and not reloaded, undid a later change
- [TC13](TC13.md): A paused node undid a drop that had succeeded
- [TF1](TF1.md): A restart with a stale file brought back an old relation, or a removed table
- [TF4](TF4.md): A rollout that dropped `out: true` left the member out
- [TL1](TL1.md): An edit of the members forgets a standby that has left
- [TO13](TO13.md): A reload accepted two shards in each other's place
- [TQ1](TQ1.md): A clone with the primary's name was never watched
- [TR1](TR1.md): A row that left its owner for a wrong shard was forgotten at a restart
- [TT3](TT3.md): A paused node's suspicion of a second restore spreads to all
- [TW3](TW3.md): Marks were doubted although nodes had run through etcd's restart
- [UA1](UA1.md): A replica that a member's address had left was never watched again
- [UA2](UA2.md): A replica that ran before its member's address moved to it was never tied
- [UA5](UA5.md): A guess in an earlier record was taken for a tie
- [UG2](UG2.md): A replica with a name of its own is not tied while another member is out of reach
- [UG4](UG4.md): A server that a member's address had left was not watched if the address was dark in between
- [UH4](UH4.md): A second loss of etcd's data, during the repair of the first, made nodes join anew
- [UH5](UH5.md): A paused keeper ignored what etcd said of a standby that had left
- [UK5](UK5.md): A new keeper did not watch a server that a dark address had left
- [UK6](UK6.md): An upgrade after a rolled-back one published an out-of-date file
- [UK7](UK7.md): A new keeper forgot that a marked member had been promoted
- [UQ4](UQ4.md): A new primary that acknowledges alone was forgotten when the nodes restarted out of its reach
- [US2](US2.md): A node that woke from a pause brought back a settled claim
- [US3](US3.md): A node that woke from a pause brought back a standby that had become a member
- [W11](W11.md): Two clusters on one etcd merged, and a node that its peers rejected was ready
- [W301](W301.md): Nodes that were restarted on a snapshot of etcd admitted a primary behind the others' back
- [watch-crowd](watch-crowd.md): A crowd of watchers was told late
- [watch-suspend](watch-suspend.md): A watch passed for current after a suspend
- [watch-two-sets](watch-two-sets.md): A repeated call could hide a change for ever
- [watch-unmoved](watch-unmoved.md): A cluster client's watch never recovered from a restart

### Misleading messages and docs

- [A11](A11.md): `bypass on` reported success while every read failed
- [A5](A5.md): `--check` passed an address that could not work
- [A6](A6.md): A table that was swapped in by renaming was refused, and a dropped database had no recipe
- [A8](A8.md): `doctor` advised what could not help
- [A9](A9.md): `status` said "serving" during refusals
- [blamed-primary](blamed-primary.md): `status` called the only primary a second one
- [cancelled-wrong-shard](cancelled-wrong-shard.md): A commit whose wait was cancelled did not say that its shard was wrong
- [CI11](CI11.md): A silent keeper's last problem hid the real reason for a refusal
- [closed-unsaid](closed-unsaid.md): Status said that all was well while a move's close stopped writes
- [D206](D206.md): The manual said that a refused look-up may scan
- [F151](F151.md): Once Freshet's functions had another owner, writes failed and `doctor` found nothing
- [G305](G305.md): `Stats` left out reads that failed at once
- [late-page](late-page.md): A page of statuses that was read late could exceed the origin limit
- [left-slot](left-slot.md): Removing Freshet by the manual left a replication slot on each member
- [libpq-parameters](libpq-parameters.md): A URL that `psql` accepts passed `--check`, and then could not connect
- [N507](N507.md): The manual's `COMMIT;` ended psycopg2's transactions
- [N606](N606.md): The manual's write in one round trip got a token with no record
- [N62](N62.md): `doctor` ignored marks
- [N63](N63.md): `doctor` missed an unlisted standby that follows a replica
- [noisy-stop](noisy-stop.md): Each orderly stop logged an error
- [planned-identity](planned-identity.md): The plan's advice let a harmless migration stop a table's reads
- [R401](R401.md): The manual's change of the nodes' role refused every read
- [R609](R609.md): The manual had no way to restore a partition from before a move
- [take-advice](take-advice.md): A failed take advised a copy that would lose writes
- [TB3](TB3.md): A session that outgrew its token got status 400 for ever
- [TC9](TC9.md): `doctor` was silent about a claim at the epoch of a release
- [TF2](TF2.md): Rolling back a change of `routing` gave circular advice
- [TJ10](TJ10.md): `doctor` gave buckets back to a shard that no longer had their rows
- [TJ3](TJ3.md): After a mistaken promotion, `doctor` said to rewind the real primary
- [TJ6](TJ6.md): The recipe for a lost shard's buckets does not end the refusals
- [TO1](TO1.md): `doctor`'s fix for `synchronous_standby_names` stopped every commit
- [TO10](TO10.md): `status` called the only primary a second one
- [TO11](TO11.md): `doctor` with an outdated file advised a set-up that unpublishes a cached table
- [TO12](TO12.md): `status` said that a restored table did not exist
- [TO9](TO9.md): `doctor` advised a promotion beside a running primary
- [TP5](TP5.md): After a rename of the routing column, a later restore was refused with a false reason
- [TQ8](TQ8.md): The refusal for a doubted mark named a member's former name
- [TR4](TR4.md): A take advised seizing buckets whose rows were not there
- [TR7](TR7.md): The changelog left out two changes to moves
- [TS4](TS4.md): The upgrade steps left out a refusal under the old set-up
- [TU2](TU2.md): Once the set-up's role had lost `pg_read_all_stats`, each commit waited 10 s and blamed the replicas
- [TY2](TY2.md): Nothing said that etcd was out of space
- [TY3](TY3.md): `doctor` blamed the routing for a clone's outdated copies
- [TY4](TY4.md): A replica that followed a restore drill led `status` to advise stopping the real primary
- [TY5](TY5.md): `status` printed a call that the older set-up lacks
- [UK3](UK3.md): `doctor` passed a server that had room for only one of its shards
- [UL1](UL1.md): A revoked right on a system catalog was sent to the set-up
- [UL2](UL2.md): `doctor` did not warn of a replica whose restart would stop reads
- [UL3](UL3.md): A full etcd made the log flap
- [untaken-announcement](untaken-announcement.md): `freshet promoted` reported success though no keeper had taken it
- [UP5](UP5.md): `freshet status` advised to mark a shard's last member out
- [UQ7](UQ7.md): Status put a removed member's problem on the next member
- [UR4](UR4.md): Status sent the operator to a doctor that found nothing
- [Z406](Z406.md): After two members exchanged names, the status had their roles the wrong way round

### Tests and rigs

- [A12](A12.md): An interrupted bench left a node running
- [AU1](AU1.md): The trial `split-multi-gets` could not run its faults
- [bench-any-failover](bench-any-failover.md): The bench excused a `LOST` after any shard's failover
- [CI-autovacuum](CI-autovacuum.md): Tests of one server failed if autovacuum came during them
- [CI-clock-leap](CI-clock-leap.md): A test failed when the machine's wall clock leapt
- [CI-crowd](CI-crowd.md): Eight tests failed on a crowded machine, and two old failures did not repeat
- [CI-early-listing](CI-early-listing.md): A test waited for ever for a fill that had no reason to start
- [CI-etcd-port](CI-etcd-port.md): A test's etcd could not start again on its own port
- [CI-first-probe](CI-first-probe.md): A test's write waited for a first probe as well as its admission
- [CI-first-source](CI-first-source.md): Six tests needed a lone node to choose the replica's stream
- [CI-late-callback](CI-late-callback.md): A late callback renewed the mark that a test had voided
- [CI-late-generator](CI-late-generator.md): CI failed a test of answers because its generator was late
- [CI-monitor-phase](CI-monitor-phase.md): A test took a spot check for a refill
- [CI-piles](CI-piles.md): A test of cookies got the positions of another test
- [CI-probers](CI-probers.md): The tests of probes lost their sessions when they were slow
- [CI-race-session](CI-race-session.md): The upgrade's test stalled under `make test-race`
- [CI-silent-successor](CI-silent-successor.md): A test had 2 s to kill a primary
- [CI-spied-clock](CI-spied-clock.md): A test of the Node.js package took a fake node's reply for a read
- [CI-starved-zone](CI-starved-zone.md): A test lost a zone just as its cluster came out of a long stall
- [CI-swamped-bench](CI-swamped-bench.md): A test of the bench was swamped on 8 cores
- [CI10](CI10.md): A test could not listen again on the port of a node that it had closed
- [CI12](CI12.md): A test of held rows raced with the pipeline that it had sent
- [CI14](CI14.md): The simulator's replicas reconnected without new processes
- [CI16](CI16.md): Two sandboxes that started together could both choose port 7400
- [CI18](CI18.md): A test of the fills' memory ran into the limit on a batch's time
- [CI19](CI19.md): The sandbox left a member that never caught up
- [CI20](CI20.md): A child escaped the sandbox's pause or kill
- [CI3](CI3.md): A test of open writers depended on the speed of the machine
- [CI6](CI6.md): The sandbox killed a member that it was starting
- [empty-limit](empty-limit.md): A workload's limit with no value was dropped
- [K11](K11.md): Fault tests that failed, and were left or eased
- [K13](K13.md): Five tests failed beside 48 busy loops
- [lucky-flaw](lucky-flaw.md): A test of the simulator's power passed by luck
- [minority-reload](minority-reload.md): A test of a cut-off node raced with its lease
- [python-slow-node-test](python-slow-node-test.md): A test of probation counted on its other node being prompt
- [stand-in-test](stand-in-test.md): A test demanded that a fill outlive what could have been a rollback
- [W14](W14.md): Seven safety rules had no test, and the bench could pass twice the origin limit
- [young-count](young-count.md): A test counted records that can expire
