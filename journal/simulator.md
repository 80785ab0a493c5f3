# The simulator

## Problem

The promises fail, if at all, when three or four rare things meet within milliseconds. Real
processes give a few faults a minute and cannot replay one.

## Choice

`internal/lab/sim` runs the real `keeper`, `cache`, `proof`, `store`, `token` and `placement` on one
goroutine and virtual time. `pgmodel` stands in for PostgreSQL, and `check` judges each answer from
the model's own record of versions. Neither shares logic with the tier. What this page says that the checker allows of `LOST` has given way to [counts and budgets](independent-judge.md). After the faults, every
holder must answer every key strictly and then from memory, with no read or slot left over.

Each seed draws a few kinds of fault rather than all, so that rare meetings come up more often.
A seed covers about 10 simulated seconds and 40 faults. That took 12 ms of CPU at first, and takes about 45 in
[the latest search](many-seeds.md).

```
go test ./internal/lab/sim                                            # 2,000 seeds and the histories
go test ./internal/lab/sim -run '^TestRandomFaults$' -seed 509        # one seed's story
go test ./internal/lab/sim -run '^TestRandomFaults$' -seeds 1000000 -timeout 0
go test ./internal/lab/sim -run 'Random|Amid' -first 5000000 -seeds 1000 -timeout 0   # new seeds of every random test
go test ./internal/lab/sim -run 'Lists|Lookups'                       # the runs with look-ups
go test ./internal/lab/sim -run TenTimes -large                       # 640 shards, 200 nodes
go test ./internal/lab/sim -tags freshet_flaws -run 'Without|Flaw'    # planted flaws
```

A seed names a run only at one commit, so bugs are kept as directed tests instead.

## Runs

| Run | Result |
| --- | --- |
| Seeds 1 to 125,000, shortly before da3bc8b | 2 failures, both fixed in it |
| Seeds 125,001 to 200,000 at da3bc8b | 5 failures: 3 from the node that was never fed again (below), 1 from the model losing a confirmation, and 1 over the origin limit (seed 166249, below), since fixed |
| 1,000 seeds of a minute of faults each, at da3bc8b | no failure |
| 640 shards and 200 nodes, 141 faults in 12 simulated seconds, at da3bc8b | no failure; 192 s of CPU and 1 GB |
| The same with 154 faults in 10 simulated seconds, at 8281c3b | no failure; 164 s of CPU |
| 100,000 seeds under decoding lag, and 2,000 of a minute of faults each, at 8281c3b | no failure |

## Bugs found

| Kind | Bug | Fix |
| --- | --- | --- |
| Stale | A primary flushes a catalog change before it shows it. A probe in between passed its position under the old fingerprint, so the change's own token got the old row. | While a primary feeds the node, a token needs a higher position or a later horizon. |
| Stale | A new keeper ignored a promoted member that answered before a majority had, and then proved the deposed primary fresh. One seed in 125,000. | Adopt the latest timeline of all who have answered. |
| Backwards | Marking replicas back in started a quorum without their catching up. | Any start of a quorum makes them catch up. |
| Backwards | With all replicas marked out, a primary's fill was trusted as if none had ever shown more. | The shortcut needs a shard of one member. |
| Unreported loss | A session's lost write went unreported once its range had moved. | Former owners' parts of the token are checked too. |
| Stuck | A replica promoted while it created a slot was never nudged. | Nudge any source that is slow to open. |
| Stuck | An idle primary whose flush position lay inside a record was taken for a lagging stream. | Nudge it. |
| Stuck | Two timelines reached one ownership epoch by different moves, and a bucket had no owner for good. One seed in 125,000. | Forget facts learned beyond a fork. |
| Stuck | A node began to follow from before a keeper's log, and a late feed from the other keeper then took it into that log. It was never fed again. Three seeds in 200,000, and no directed test yet. | Each poll resets a place that is before the log. |
| Over the limit | With every replica marked out but running, and nodes in disagreement about the marks, one keeper held the primary's lock and the other both replicas'. Seed 166249 at da3bc8b read 61 keys against 60. | Where a proof needs every member, so does the guard. |
| Stale | A replica showed a catalog change that the primary had flushed but did not show yet. A session saw it in a fill, and then got the old row from a node fed by the primary. Seed 96520 at 2d36561. | Vetting on a primary waits while a replica shows newer facts. |
| Stale | In the same window two keepers reported different facts at one position, and a node went back to the older while keeping the newer's horizon. Seed 804042 at 2d36561. | At that position only facts first seen no earlier are adopted, and new facts void the horizon. |

## A million seeds

`go test ./internal/lab/sim -run '^TestRandomFaults$' -first N -seeds 50000`, on 20 machines of 8 cores, takes three minutes.
On 12 cores that had other work too, the 20 parts took 32 minutes.

| Commit | Failures in seeds 1 to 1,000,000 |
| --- | --- |
| 2d36561 | 2: the last two rows above. 200,000 seeds had shown neither. |
| 27ce91f | 4, all stuck: our first fix refused any other facts at the same position, which never ends if the log stands still. |
| 563edfa, fadc3f3 | None |
| 8281c3b, with scouts, two guards and tokens that name a run | None, in 38 million faults and 680 million answers |
| e57a4e1, where keepers shun members and nodes ignore repeated fills | None |
| 1d6ce85, where shares are offered sooner | None in the first 500,000, which is all that ran |

At 8854019 the first 50,000 seeds gave exactly the counts of 8281c3b, down to the number of events.

**A test that had stopped testing.** The four seeds above that we kept in a test named other runs once the simulator drew
differently. At 8281c3b it passed without any of the three fixes, and no test of `sim`, `keeper` or `cache` missed the first two.
`halfshown_test.go` now plays both histories. Each fails at least 40 of its first 500 seeds without its rule, and none of 10,000 with it.
A unit test in `cache` holds the rule for facts at one position.

## Planted flaws

Each rule in `internal/model/flaw` has a history in `histories_test.go` that passes with the rule and
fails without. The figures are the first failing seed at da3bc8b.

| Rule | Its history | Random faults | Rule | Its history | Random faults |
| --- | --- | --- | --- | --- | --- |
| registration | 1 | 7 | zombie | 1 | 171 |
| fence | 1 | 7 | fingerprint | 1 | 25 |
| upper-bound | 1 | 28 | prune | 2 | 5 |
| durability | 2 | 492 | ownership | 1 | 2 |
| fork | 1 | 792 | epoch | 7 | 396 |
| visibility | 1 | 502 | horizon | 4 | 2 |
| confirm | 2 | 44 | token | 1 | 1 |
| sync-names | 1 | not found | limit | 1 | 11 |
| catch-up | 1 | 245 | handover | 12 | not found |

Two rules have no switch. A key's single spelling has a test here, and taking the higher of a
replica's two positions belongs to package `probe`, which tests it on real servers. The `prune`
switch drops positions at once, which is cruder than timing them from a probe's departure.

## What the runs assume

- **A node's clock may drift by 0.5% and jump over a pause, but not leap ahead of true time.** With
  leaps of up to 4 s, 9 of 8,000 seeds broke read-your-writes or a strict read. Dropping positions
  from tokens and carrying a horizon between clocks both need elapsed time to be real. Members'
  wall clocks do leap.
- **The checker lets a lost write go unreported where the tier cannot know of it:** a write that seemed safe
  may have left the token after 2 s, and after a restore under `quorum` or amid node restarts only its writer
  must be told. The row returned must still be current.

Not modelled: races between goroutines, the drivers, the client library, `internal/node`, `internal/cluster` and the set-up's SQL
themselves, and tables with a problem. Restored snapshots of a shard have scenarios of
their own in `incarnations_test.go`, and are not among the random faults.
The first 400 seeds reached 93% of the statements of `keeper`, `cache` and `proof`.

## A false alarm that the checker did not allow

Three seeds in 200,000 under Patroni (1064876, 1136996 and 1195671 at eb1b6a6) reported `LOST` although the model had dropped no log. In the two that we traced, a
replica whose receive position differed from its replay position bounded a fill at one byte past the replay position, because the next commit may already be visible. The shard was quiet,
so no next record came, and an asynchronous failover forked exactly there. A node cannot tell that from the loss of such a commit, and
[the guarantees](../docs/guarantees.md#lost-writes) allow the alarm. The checker now allows it too, and only when a replica has given a bound that lies past the promoted log.

The checker also allows `LOST` after a quorum's promotion if a server out of service could acknowledge, or a synchronous replica's log was dropped. When that was added, at 8e583b6, it counted `*` as such a server, and so hid false alarms:
without the allowance, seeds 104, 634 and 1022 of `TestRandomFaultsWhileThePrimaryIsAlone` fail there, with no record dropped. Today the checker no longer counts `*`, and 1,200 seeds of that test pass with no allowance at all.

## What the next 1.2 million seeds found

- **A mark made a proof of earlier answers** (Patroni, seeds 4107650 and 4161964 at 9dcbda1). Nodes were cut off from a member while it was promoted, took writes and was deposed. Once it was marked out, the other members'
  answers from before the mark counted as everyone's. The seeds showed a false `LOST`, but the same answers also made a proof of freshness, which could have hidden those writes for 2 s more. Both now wait for answers from after the mark.
- **The monitor took a right entry for a wrong one** (drops, seed 4139318). A primary had flushed a rewrite of the table but did not show it yet, and the nodes then lost that primary. Reads allow for that, by asking for a position
  past their token or for a later proof. The monitor now does the same.

With those two fixed, 1.1 million new seeds at 035e942 found two more, both in the scenario for Patroni:

- **A token lost a write that was still on the primary alone** (seed 5061392, default settings). The primary had restarted, so the node did not know the run that the token named, and shed the part as a stray after 2 s. A failover then
  discarded the write, and the session was not told. A part now stays while its position is in the shard's log and not yet on every member.
- **An old promotion finished unseen** (seed 5134921). A replica took the leader key and lost it, every node restarted, and the replica was promoted 2.9 s after taking the key, out of the nodes' reach. A session got a false `LOST` and then
  an older row than its own write. A keeper that starts now [reads the key's past holders](patroni.md#keepers-that-start-late) from etcd's history.

## Histories that no seed had drawn

Three wrong answers lay outside what a million seeds could reach, and each showed within 20 seeds once it had a scenario:
[a failover that is undone](soak-and-audit.md#the-store-broke-its-declaration-and-sessions-were-not-told), [an address that moves](caveats.md#an-address-that-moves), and
[DDL that only a replica shows](caveats.md#ddl-that-only-a-replica-shows). The first two were missing from the model, and in both our first fix still failed. The third needed
three faults and a catalog change at once, and is now drawn as one fault.

## A million on the last code

At 8bdabbb, 1,036,400 runs of 20 scenarios had one failure, seed 20290432 of `TestRandomFaultsWithMoreCopies/random`. Both replicas were marked out while the primary still waited for one.
With no quorum left, the keeper called all that the primary had flushed durable, and 2 s later nodes stopped putting those positions into tokens. Then the marks were withdrawn, and the two replicas proved
freshness without commits that had never been acknowledged. When those went through, a session read one on one node and the older row on another. Now nothing is durable that still waits for a replica.

About 150,000 runs after that fix had two more failures, so a clean million is no proof. In both, a table was published while a transaction was writing to it, and the keeper took that writer for ended too early.

| Seed | What happened | Now |
| --- | --- | --- |
| 40601461 of `TestRandomFaultsWithMoreCopies/dropping` | A replica crashed between its probe and the making of a slot. The slot began before the catalog that the probe had shown, so it had not waited for that catalog's writers. | Such a start says nothing about writers. |
| 40600721 of `TestRandomFaultsAfterAnUnevenCrash` | A replica was replaying the writer's commit, and named a position one byte into that record. A fill from the primary had a later position inside the same record, and lacked the write. | Only a primary, or a replica at rest, says that writers have ended. |

After those fixes, 84,000 runs had no wrong answer and one failure that is **still open**. In seed 60020798 of `TestRandomFaultsWithMoreCopies/random`, with `synchronous_standby_names` set to a wildcard,
a slot on the primary still retains log 10 s after the last fault. It does so before those fixes too.

## A quarter of a million more

28 scenarios ran on seeds from 710,000,000 up, at about 75 runs a second on 8 crowded cores. The last two rows ran before their commits were rebased.

| Code | Runs | Failures |
| --- | --- | --- |
| 2895406 | 56,000 | None |
| The changes of a227992 | 140,000 | One: a [false `LOST`](bugs/doubted-promotion.md), whose seed fails at 2895406 too |
| The changes of 81c994e | 56,000 | None |

## The interlock

[The interlock](interlock.md) moved decisions into the keeper that rest on etcd and on the store's triggers. Its study had a model of three servers with no positions, quorum, rivals, seal or origin limit.
So the simulator got both surroundings, written from the design and before its author had read the keeper's part.

| Part | What it does |
| --- | --- |
| `etcd.go` | Linearizable reads and compare-and-swap. Each leg can be lost or take seconds, so a write's outcome may be unknown. Watches are late, nodes are cut off one by one, and the record is restored with nodes running or not. |
| `settings.go` | Marks, lists and `acks` reach nodes at different times. The second keeper keeps an old list for 3 s, as a real one does. |
| `pgmodel/interlock.go` | The admitted timeline and the seal travel with the log. The lock belongs to a probe's session, writes share one wait of 2 s, a restarted primary admits itself, and a prepared transaction fires no trigger. |
| `pgmodel/move.go` | A move closes its bucket and drains the writers. Part of the application keeps writing to the wrong shard. |
| `promotions.go` | Unlisted, marked and unreachable servers are promoted, in the primary's place or beside it. Four failovers in five have no operator. |
| `unattended_test.go` | A member stays dead, and strict reads, misses and writes must come back with no command. |

A *stray* is promoted beside the primary while no keeper may admit it. Any write that it acknowledges fails the run, whether or not a read would have shown that.

### What it found

All of these were in the keeper's first version, and none in a release.

| Kind | History | Outcome |
| --- | --- | --- |
| Stuck | Under a doubted record the right successor wrote before all members had answered. That made it a rival, and a rival could not be named. | Fixed |
| False `LOST` | A replica was removed and promoted, to split it off. The keeper with the old list adopted its timeline. | Fixed: a promotion that takes no writes is not the shard's history. |
| Stale | That fix ignored a promoted member which then committed a prepared transaction. | Fixed by heeding it while the shard is not sealed |
| False `LOST` | That second fix brought the first bug back whenever the seal lapsed for one probe, in about one seed of 800. | The rule changed: such a history is never adopted, and stops proofs instead. |
| Stale | `pg_upgrade` left the next timeline admitted. A replica was lost, and the first write then cleared the primary's warning. | The number now stands for the cluster too. Setting the sequence by hand is left as an assumption. |
| Stale | The named primary was marked out while the deposed one still ran, which was then named. | An assumption: a mark says that the member is not the primary. Its commits stop proofs once they are seen. |
| Stale | The named primary restarted as a standby for 0.3 s, and its deposed rival was named in its place. | Fixed |
| Stale | A deposed primary admitted itself with the new one's timeline number *and* fork. A replica followed this twin and stayed verified. | Fixed |
| Stale | Such a twin was named, as if the primary had a new address, when that was removed from the list. | Fixed |
| Stale | That fix let a twin's first answer complete a proof, since it counts as a rival only from the next round. | Fixed |
| Stale | A twin was taken for the primary while the named one restarted, or had left the list. | Fixed, if a keeper has seen both |
| Panic | A primary whose history had been passed over counted as the primary, and was not heeded. | Fixed |
| False `LOST` | In a plain switchover, a keeper with a late watch ignored the new primary and called the old timeline unanimous. Nodes took the failover for undone, and dropped their rows. | Fixed: it reads the record first. |

Twins were the richest source. A history names no server, and the disk's mark lets a second one take writes under it with nobody's word.

**A marginal test.** `TestAKeeperThatRunsHalfTheTimeIsPassedOver` began to fail when the simulator drew one more random number. Of 240 runs, 3 were over its limit at 127bfb3, and 8 with the new keeper.
The wants that nodes sent again after the first stall made the healthy keeper wait once, and so sent half of all wants back to the stalling one for 2 s. That now lasts 0.2 s unless it recurs, and none of the 240 is over.

**Where the model was wrong.** A keeper's nudge took a transaction id, so an idle deposed primary seemed to write and became a rival. That refused the very reads which would have shown a bug:
without the record's rule, its history first failed at seed 192, and now does at 36.

**Runs.** 28,120 runs of 17 random tests were spread over the commits that these fixes made, and 26 failed, some by faults of the model. Earlier batches added over 10,000 more.
With more kinds of fault, chance takes longer to find a flaw: `epoch` took 2,542 seeds, and two searches for `catch-up` were stopped after about 100 s each.

### New seeds

A tester (a model) that had written neither the keeper nor the simulator then ran seeds from 5,000,000 on, and traced each failure.

| Kind | History | Outcome |
| --- | --- | --- |
| Stale | The true primary left the list just as its twin appeared, which passed for it at a new address. Three seeds, and 2003738 at 6ed7680. | Fixed: the record lists the deposed servers. A run in the record would need a write at each restart, and a command after each move. |
| False proof | The named primary restarted as a standby, and its twin counted as the one primary, with no position. Found by reading. | Fixed |
| Wrong row | Between `freshet promoted` and the record's next change, a twin counted as the primary. A row from its log was served later. | Fixed |
| Stale | The named primary was marked out after a second failover, and the first primary was named again. Three seeds. | Fixed: only `freshet promoted` brings it back. |
| Stale | A server committed a prepared transaction before its naming, and its twin was named. | Open: [twin-prepared](bugs/twin-prepared.md) |
| Stale | A keeper that was cut off from the named primary for a second named its twin, which had been promoted in vain and left running. | An assumption, which the model still breaks |
| No `LOST` | A write on a twin, with a token that names no run. | An upgrade note: [TH8](bugs/TH8.md) |
| False `LOST` | The only follower of an unnamed primary was promoted in turn, and the keeper went back to the record's history for 10 ms. Two seeds. | Fixed |
| False `LOST` | Such a follower fell silent, and its last answer counted towards the old history being unanimous. | Fixed |
| False `LOST` | A stalled standby out of service was connected, so the quorum had lapsed. | The model was wrong. |
| Stuck | A member was named on an answer from before its mark, after its rewind. | Fixed |
| Stuck | The keepers first took the wrong twin, so the right one's replicas count as astray. Four seeds, and 2004060 at 6ed7680. | Open: [twin-followers](bugs/twin-followers.md) |

**Two more marginal tests.** Those of a lost keeper had a miss over 150 ms in 1 or 2 runs of 100, at 127bfb3 too. After a change of view a node registers anew, and no earlier proof
can be dated on its clock, so its fills were repeated until the next regular probe. A round at each registration left 3 of 1,500 runs over. A round after each such fill too left none of 1,600.

| Commit | Runs | Failures |
| --- | --- | --- |
| ba57162 | 65,500 | 13 |
| aceef53 | 14,000 | 1 |
| a564d57 | 51,000 | 3 |
| c7e9e1b | 37,500 | 3 |

The first row has more of the tests that fail most, so the rows do not compare. Two false `LOST`s of the last row have no fix and no directed test:

- Seed 5300926 of `TestRandomFaultsWhileTablesAreDropped`. Under a doubted record, a keeper with an old list adopts the history of a stray that takes no writes.
- Seed 5301679 of `TestRandomFaultsAfterAnUnevenCrash`. A quorum's primary restarts, and fails over 0.7 s later. We have not found why a reader is then told of a loss.

### What the checker newly allows

- `LOST`, if a position past the fork was read from the members that a promotion had left behind, or once two promotions have made the very same history.
- No `LOST` for what a deposed primary wrote while its successor was out of service, after 2 s. It had reached every member in service.
- No `LOST` for a twin's write once the primary has restarted. Its run passes for an earlier one. Nor in the test whose tokens name no run.
- A write that an undone failover brings back is owed from then, on a sealed shard.
- A row that only an asynchronous replica has, unless a quorum is in force. The session must then be told if it is lost.

A server out of service is promoted only if the triggers would hold its writes. etcd is not restored while a running node has yet to hear of the latest record, since that node could not tell.
Nor does a run combine a restore or dropped triggers with the removal of the true primary from the list. A former list stays for as long as any keeper uses it, so a node that the cluster has removed is not modelled.

### Flaws

`interlock_test.go` and `unattended_test.go` have a history for each of these. `TestEachInterlockHistoryFailsWithoutItsRule` requires that it fails without the rule.

| Whose | Rules |
| --- | --- |
| The store's | hold, triggers, prepared, presumed, confine, drain |
| The nodes' use of etcd | late-read, former-lists, write-back, vigil |
| The keeper's | unrecorded, any-member, watch, lists, record, doubt, seal, leaky, apart, named-lock, acks, dismiss |

The first two rows switch off a rule of the model, so they show that the checker would notice, and nothing about the real SQL or `internal/cluster`.
No run overspent without `named-lock`, in 500 seeds: a new keeper takes a second to fill for other reasons. So that history and the one for `acks` add up what the keepers say that they may spend.
An admission that waits for a stream, and a database system that needs a majority, have a history and no switch.
The histories for `dial` and `moved-loss` stopped failing without their rules, because the interlock prevents them. Half of their seeds now run with it off.
The model cannot show an admission kept in a row, two clusters on one store, or the ways in which SQL gets past a trigger.

## Look-ups

`Scenario.WithLookups` gives any scenario's relation four of them: a `key`, a `key` with a `where`, a list with `where` and `max_rows`, and one with `order` and `limit`.
Their keys are mixed in among the rows' keys, so every fault meets them with no change. Commits insert, delete, backdate, pass trips between riders, and change several rows of one list.
The model stands in for the decoder and the fill's SQL. Making, merging and applying edits is the product's code. Seeds without look-ups draw as they did: 189 sweeps gave the same counts before and after.
The new runs take 65 s of CPU, beside 1,248 s for the rest, on a crowded machine.

### Judging a list

| Option | Outcome |
| --- | --- |
| Give a list versions of its own, in the log's order | Not built. A primary can show a commit before an earlier one, so a right fill may be of no position. Nor would a list bind a read of its rows. |
| Take a list for a read of every row that its query could find | Chosen. It must be the query's result at some position, or in a snapshot that a fill had of a primary. Each row, in it or not, must then pass the checks of a read by primary key. |

So a session that has seen `[]` may not be given the row that had left it, and `LOST` needs no new rule. The model works out each result, and each fill's cost, without the product's code.

### The twenty careless histories

A number is how many of the first 100 seeds of the scenario `Lists` fail with the flaw. The named tests run on PostgreSQL 18, and were seen to fail under `-tags freshet_flaws` with `FRESHET_FLAW` set. CI repeats only the simulator's part of that.

| The careless version | Flaw | Caught by |
| --- | --- | --- |
| Names only the new value | old-value | `TestAWriteEditsTheListsOfItsOldAndNewValue`. Also 80, where the flaw is the model's. |
| Reads a missing old value as NULL | missing-old | That test, and the scout's below |
| Skips rows that fail `where` | unselected | That test |
| Stores a partial row | partial-row | That test |
| Keys-only commits name only rows | keys-only-list | 36 |
| The Bloom filter has only rows | keys-only-list | `TestATransactionWithoutRowsStillNamesItsLists` |
| A scout reads only the new row | old-value | `TestAScoutNamesTheEntriesOfARowsOldAndNewValue` |
| No fence | fence | 32, of which 15 fail on a list |
| An edit creates a list | edit-creates | 94 |
| Only `[]` is an absence | list-absence | 13 |
| A part binds only its own key | own-key | 52 |
| The token comes from the rows | list-token | 7. A list's rows have no versions, so the flaw gives it no part at all. |
| The last change wins | last-edit | 60 |
| An edit undoes a removal | edit-revives | 23 |
| Edits are applied one by one | None | Edits that are left unmerged fail at least 40 of 50. A node that stores half of them takes a second goroutine to catch: `TestNoReaderSeesHalfOfACommitsEdits`, which has no PostgreSQL, did in 20 of 20 runs. With only 879 commits it did in 7 of 10. |
| Edits an entry that is only live | edit-untracked | 15 |
| Edits between a fill's bounds | edit-between | None of 400, but 25 of 100 in a history of its own |
| An edit keeps the old upper bound | edit-upper | 20 |
| Serves a short list | short-list | 29 |
| Only counts the rows | count-rows | 17 |

Two more came with [the edits](list-edits.md). `other-holder` fails 72. `edit-in-doubt` fails none of 400, but 50 of 100 in its own history.

### What it found

- **A shard was read over its limit,** 21 times against 20, in 9 of the first 300 seeds. A limit of 17 to 31 has a small second share, which charged a list at most half of itself.
  The unit test had counted what was charged. Such a share is now left unspent.
- **Our own load was too much for a recovery,** in 21 of 6,500 seeds from 15,000,000. All had 40 rows and a limit of 20, and spent about 102 to 139 permits in their ten seconds, which is what
  [a dear list leaves](reading-look-ups.md#permits) of that limit. Runs with look-ups now have no more rows than their limit.
A second reader (a model) ran 500 seeds with 40 rows and a limit of 20, and allowed that stage a minute. All recovered. Ten took over 10 s, the slowest 13.2 s, and none of those went a second without a fill.

After that, 6,780 seeds from 15,000,000 had no failure. Nor had 3,240 from 15,100,000, of the other random tests and the older histories with look-ups added, but for the known [twin-followers](bugs/twin-followers.md).

We also tried 29 histories on real processes, and compared up to seven look-ups with the primary after each. Each ran under both identities, with streams that were healthy, stopped or ended. No answer was wrong.
Among them were an identity narrowed, columns or labels swapped, a unique index dropped, and a partition detached, each undone within its transaction. Others had a key column added with a default,
a changed primary key, a 6 MB value under `where`, and publication through the root.

Not modelled: a look-up that is added or changed while nodes run, and DDL that concerns only one of a relation's tables.

## Where the time goes

A seed of `TestRandomFaults` now has about 22,000 events, and took 0.14 to 0.2 s of CPU on a crowded machine. The profile is flat: no function has over 3%, and the loop and the model have little.
The keepers' steps take 24%, allocation 13%, and the reads that wait in doubt 15%, since each tick judges their tokens again.

| Tried, on 100 seeds | CPU, in two runs side by side | Verdict |
| --- | --- | --- |
| Before | 13.9 and 14.3 s | |
| `History.Shared` returns early for equal histories, `Record.Discards` copies no record, and `Map.Held` sets a group's slots at once | 13.6 and 13.4 s | Kept. The three were not timed apart. |
| That, with profile-guided optimization | 13.2 and 12.8 s | Dropped. Its build took 190 s of CPU, about what it would save the suite. |
| Collecting at 400% in place of 1600% | 17.2 s against 16.9, in one run | Dropped |

Not built: a read in doubt could skip its judging until some shard's view has changed. That would save at most 10%.
