# Journal

Why Freshet is built as it is. Each file has a problem, the options, what was measured and the choice.
Its figures belong to the commit and machine that it names, and are not kept up to date: the current
ones are in [docs/performance.md](../docs/performance.md).

[bugs/](bugs/README.md) has a file for each bug, with an index by lesson and by kind. [The changelog](../CHANGELOG.md#releases) says which commits are releases.

| The design | Question |
| --- | --- |
| [prior-work](prior-work.md) | What is taken from other caches, and what is rejected? |
| [stream-source](stream-source.md) | Which members does a shard stream from? |
| [two-streams](two-streams.md) | Why does one keeper stream from the primary? |
| [interlock](interlock.md) | How does a keeper know that no other server is the primary? |
| [interlock-sql](interlock-sql.md) | What do the triggers cost, and how does a restart admit itself? |
| [record](record.md) | How does etcd hold the name of a shard's primary? |
| [probing-the-interlock](probing-the-interlock.md) | What does a probe read of the interlock? |
| [confined-rows](confined-rows.md) | Why do nodes no longer watch for rows on the wrong shard? |
| [runs](runs.md) | When is a session told that its write is lost? |
| [look-back](look-back.md) | How does the WAL tell a crash from a restore? |
| [restart-promise](restart-promise.md) | Why can a restart still give `LOST`? |
| [receipts](receipts.md) | How is a write traced through its bucket's moves? |
| [positive-evidence](positive-evidence.md) | What does each guard of a proof rest on? |
| [lent-connections](lent-connections.md) | Why does `rollout` lend a query its connection? |
| [browser-jars](browser-jars.md) | How does a service know that a browser's cookies come back? |
| [node-package](node-package.md), [python-package](python-package.md) | How do the packages read, and take tokens under an ORM? |
| [python-ownership](python-ownership.md) | How does the Python package survive forks and signals? |
| [python-cancelling](python-cancelling.md) | How does the Python wrapper end a late query of its own? |
| [lost-sessions](lost-sessions.md), [node-sideline](node-sideline.md) | What if code loses its session, and how does a wrapper stay out of the driver's way? |
| [tickets](tickets.md), [ticket-keepers](ticket-keepers.md), [ticket-writers](ticket-writers.md) | How can a token be taken inside the write's own transaction? |
| [saved-rows](saved-rows.md) | How does a node keep its rows through a restart, and why are they right? |
| [full-restart](full-restart.md) | Why did a restart of all nodes refuse for seconds, even with saved rows? |
| [first-probe](first-probe.md) | Why did a shard go without a proof for seconds after a promotion? |
| [snapshots](snapshots.md) | How does a multi-get show whole transactions? |
| [watches](watches.md) | Why is a watch a repeated read under a lease? |
| [auto-copies](auto-copies.md), [where-a-fill-goes](where-a-fill-goes.md) | What if one node cannot hold all rows, and who gets a row that was just read? |
| [full-links](full-links.md) | How does a tier warm up and recover when its links have little to spare? |
| [logins](logins.md) | How do shards on one server share their redials, and when may a slow probe finish? |
| [slow-nodes](slow-nodes.md) | When does a client leave a node that is slow and not dead? |
| [background-reads](background-reads.md) | How are a scan's misses, and repeats of refused reads, kept cheap? |
| [clean-stops](clean-stops.md) | What does the simulator know of a clean stop, and what did that find? |
| [hidden-ddl](hidden-ddl.md) | When may a feed pass DDL that its primary does not show yet? |
| [stalled-commits](stalled-commits.md) | How is an open transaction told from a commit that has stalled? |
| [partitions](partitions.md) | How is a table of 10,000 partitions filled, and how do fills back off? |
| [write-owns-the-transaction](write-owns-the-transaction.md) | Why `Session.Write`, beside `Session.Commit`? |
| [look-ups](look-ups.md) | What may a look-up declare, and how are its index and replica identity checked? |
| [reading-look-ups](reading-look-ups.md) | How do tokens, absences, fills and permits treat a look-up? |
| [list-edits](list-edits.md) | How is a list stored, and kept current? |
| [lapses](lapses.md) | How do entries outlive a change of keepers? |
| [shadow-reads](shadow-reads.md) | When is a difference from the application's own query wrong? |
| [rolling-upgrades](rolling-upgrades.md) | How do two releases run together, and why with no schema library? |
| [kubernetes](kubernetes.md) | What does the chart choose, and what has been run? |
| [light-client](light-client.md) | What does an application get with the client? |
| [groups](groups.md) | How are keys and keepers placed on groups and zones? |
| [choosing-a-group](choosing-a-group.md) | Which group does a Go client read? |
| [flat-record](flat-record.md) | How do a node and a local reader share one path for a hit? |
| [zones](zones.md) | What does a lost zone cost? |
| [quick-joining](quick-joining.md) | Why did nodes that start together wait for each other? |
| [cold-start](cold-start.md) | Why did a cold start collapse? |
| [discovery](discovery.md) | How do a shard's members come from Patroni? |
| [one-table](one-table.md) | How is one table's trouble kept from its shard? |
| [token-cost](token-cost.md), [probe-cost](probe-cost.md), [fill-cost](fill-cost.md), [decoding-cost](decoding-cost.md) | What does each cost PostgreSQL, and what was tried? |
| [patroni](patroni.md) | How did reads go on while a member was down, before the interlock? |
| [removed](removed.md) | Which options were built, and taken out again? |
| [quorum](quorum.md) | Why is `acks: quorum` not the default? |
| [in-place-update](in-place-update.md) | Does a change replace an entry, or invalidate it? |
| [two-copies](two-copies.md) | One copy of each entry, or two? |
| [copies](copies.md) | More than two copies: who holds them, and what if they do not fit? |
| [budget-guard](budget-guard.md) | Who enforces the origin limit, and what if it fails? |
| [fair-permits](fair-permits.md) | Who gets the permits when there are too few, and what if a keeper is throttled? |
| [lag](lag.md) | What can be answered while the stream is behind? |
| [lag-policy](lag-policy.md) | Which fills does a lagging shard get? |
| [tokens](tokens.md) | How does a token tell two logs with the same numbers apart? |
| [who-fills](who-fills.md) | Why do only nodes read the origin? |
| [services](services.md) | How do a commit and its token survive drivers, gateways and browsers? |
| [schema](schema.md) | How are schema changes noticed, and rows read? |
| [plain-transactions](plain-transactions.md) | Which streamed values can be believed? |
| [changed-keys](changed-keys.md) | What do a huge transaction, a lost stream and a new column cost? |
| [drops](drops.md) | How do a table's entries go, on every node and for good? Why is bypass off? |
| [columns](columns.md) | Why are all of a table's columns cached, unless some are listed? |
| [fill-url](fill-url.md) | Should fills go through a pooler? |
| [pooled-failover](pooled-failover.md) | Can a pooler take a commit and its token to two servers? |
| [overload](overload.md) | What happens when there is more to do than a node can? |
| [node-memory](node-memory.md) | How do thousands of connections share 300 MB? |
| [room-for-garbage](room-for-garbage.md) | Why did a lost zone collapse the real size, and how much heap does a node need? |
| [keys](keys.md) | How are times, bytes and enums spelled in a key? |
| [moves](moves.md) | How does a slip in a move, or a wrong routing, end in an error? |
| [migrations](migrations.md) | How does a migration come to leave each cached table right, or fail? |
| [publication](publication.md) | How does the set-up keep from breaking updates and subscribers? |
| [membership](membership.md) | When is a node gone, given that etcd can fail too? |
| [rollouts](rollouts.md) | Whose file is the cluster's, and what if etcd forgets or is shared? |
| [stand-ins](stand-ins.md) | Who keeps a shard that its keepers cannot reach? |
| [placement](placement.md) | Which nodes hold a slot, and which keep a shard? |

| Speed | Question |
| --- | --- |
| [roofline](roofline.md) | What does the hardware allow, and which rough trials pointed the way? |
| [where-the-time-goes](where-the-time-goes.md) | At the real size, who computes, sends or waits? |
| [tenfold](tenfold.md) | What does one node need for 640 shards and 400,000 changes a second? |
| [hit-loops](hit-loops.md) | Why do hits have threads of their own, and what do those cost? |
| [figures-0.6](figures-0.6.md) | What did release 0.6 measure, and which targets did it miss? |
| [first-version](first-version.md) | What did v0.1.0 measure? |
| [earlier-figures](earlier-figures.md) | How much do the figures depend on the machine? |
| [figures-before-look-ups](figures-before-look-ups.md) | What did each fault and overload cost? |
| [application-cost](application-cost.md) | What does a read cost the application, and was the comparison fair? |
| [idle-nodes](idle-nodes.md) | What does a mostly idle full copy cost? |
| [losing-a-node](losing-a-node.md) | Where do a lost node's reads go? |
| [write-collapse](write-collapse.md) | Why did writes never recover from a stall? |
| [tail-latency](tail-latency.md) | What are the main job's slowest reads? |
| [node-cpu](node-cpu.md) | Where does a node's CPU time go? |
| [network-loop](network-loop.md) | How does a node wait for its sockets? |
| [hit-path](hit-path.md) | What does a hit cost, and how low can it go? |
| [hit-tail](hit-tail.md) | Why does a hit wait beside a heavy feed? |
| [unhurried-hits](unhurried-hits.md) | What does a hit cost when nothing is saturated? |
| [reads-that-wait](reads-that-wait.md) | Where does a miss spend its time? |
| [calm-refusals](calm-refusals.md) | Why were reads refused with no fault, and permits left unused? |
| [memory-layout](memory-layout.md) | How are entries stored and evicted? |
| [stream-driver](stream-driver.md) | How is the stream parsed, and what does it leave on a member? |
| [local-reads](local-reads.md) | How does a client read a node's memory, and still keep the promises? |
| [client-wake-ups](client-wake-ups.md) | Which node does the Go client read from, and who sends when? |
| [client-batching](client-batching.md) | How long did the earlier client gather reads? |
| [client-cache](client-cache.md) | Why has the Go client no cache of its own? |
| [feed](feed.md) | What does it cost to bring each commit to every copy? |
| [fan-out](fan-out.md) | Can a large cluster send fewer packets? |
| [stock-clients](stock-clients.md) | How soon do stock Redis clients leave a lost node? |
| [baselines](baselines.md) | How were memcached and Valkey tuned for the comparison? |

| Checking | Question |
| --- | --- |
| [bench](bench.md) | How does the bench send and judge its load, and can it fail? |
| [bench-look-ups](bench-look-ups.md) | How is a list checked, and what limits the share absorbed? |
| [test-time](test-time.md) | Where does the tests' time go? |
| [independent-judge](independent-judge.md) | How does the simulator judge `LOST` without asking the cache? |
| [simulator](simulator.md) | What does the simulator model, and what did it find? |
| [many-seeds](many-seeds.md) | What did a long search of new seeds find? |
| [random-histories](random-histories.md) | How is the stream checked against real servers, with no model? |
| [soak-and-audit](soak-and-audit.md) | What did long runs and outside checks on real servers find? |
| [outside-check](outside-check.md) | Does a record of what clients send and get keep each promise of 0.6? |
| [scale](scale.md) | What happens on separate machines, up to Tramline's real size? |
| [real-size](real-size.md) | Do groups and local reads carry that size, through a lost zone? |
| [ten-times](ten-times.md) | What would ten times that need, and what gives way first? |
| [larger-fleet](larger-fleet.md) | Does one node of 32 carry its share of 300 million rows, and restart within a minute? |
| [assumptions](assumptions.md) | Where did the code disagree with PostgreSQL, pgx or etcd? |
| [review-serving](review-serving.md), [review-client](review-client.md) | What did fresh readings of the serving path, the client and the rosters find? |
| [lost-limits](lost-limits.md) | Which wrong reports of `LOST` can no rule avoid? |
| [cost-of-fixes](cost-of-fixes.md) | What did the fixes since def741c cost? |
| [recorded-tokens](recorded-tokens.md) | What makes `LOST` exact for a writer? |
| [caveats](caveats.md) | Which of the manual's warnings could be closed in code? |
| [manual](manual.md) | How was the manual shortened, and which rare cases left it? |
