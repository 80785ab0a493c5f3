# Saved rows

## The problem
A node kept nothing on disk, so a restart of all nodes, or of a lone one, emptied the cache. Tramline refills in 12 s at the origin limit, and a fleet of 300 million rows in ten minutes.
With `data_dir` a node now saves its rows. The hard part is not the file, but knowing which of its rows are still true.

## Two designs

| | Resume at the saved place (a spike, never on main) | **Start as usual, and ask on the side** |
| --- | --- | --- |
| How | The node takes the file's history and position, and begins a lapse, like a frozen node that wakes. | The node starts at a keeper's head. It asks that keeper for the landmark and the keys changed since. |
| Keepers | Unchanged | One more question, `protocol.ChangedAsk`. Those of 0.5 ignore it, and the node then copies from its peers. |
| Until the gap is closed | No hit. After 8 s the file is given up. | Fills and the feed work as on a cold node. The gap may take a minute. |
| A file from before a restore | `Keepers.Reported` takes a missing landmark for a rollback of the present run. That count reaches the keepers, and so every node. | It costs its own rows. |
| A file of a later timeline | The node goes back, and counts the run as one that lost log. | The same. |
| The slots change, or the feed skips | The file is given up. | The node asks again. |

The third and fourth rows decided it. They come from reading the code, and were not provoked. A node's history, lineage and position judge tokens, and spread to other nodes. No file should reach them.

## Why a loaded row is right
Let M be the file's landmark: a position, and the stamp (end and time) of the last commit or checkpoint at or before it.

**A. Each saved row was true at M** (`follow/save.go`). The place is taken outside any lapse. A row is saved only if it was in memory then (by its generation), was tracked, and had been read at or below the position that the primary had vouched for.
So it was true at the applied position, and no cached row changed between M and there. If the feed named a whole table in that stretch, or began within it and the keeper may have seen DDL there, rows read past M are left out. The scan needs no pause, since whatever changes meanwhile gets a later generation or position. A rewind, a gap or a drop during the scan discards the file.

**B. Two logs with one landmark have the same commits up to it.** Lapses rest on that already. Here it also has to hold across runs of the primary, where a frozen node asks for a witness too. That node needs one because it goes on from its *applied position*, with tokens and fills of the old run. A file claims nothing past M, and nothing of runs.
A stamp is in a WAL record that exists only if this log is a physical continuation of the one that wrote it. So the rows at M are the same, whatever servers have held that log since.
The exception is a subscription's commit, which has the publisher's time. Its stamp counts only within the run under which the file was saved.

**C. The keeper names every key that changed after M** (`keeper/feed/changed.go`), from its own log or a scout's, with the tables of which it may lack keys. It answers only once it has read M's stamp, in its stream or from the stream's own member.
The node takes answers only from the stream that its position is joined to and trusts, under the same facts, and all pieces from one stream.

**D. From there the node notes what its feed names** (`follow/load.go`): keys, filters, and every table that loses entries. A rewind, a gap or a change of slots sends it back to C.

**E. A row that nothing has named is a copy of the applied position,** and passes `RecognizeCopy`: the same database, table fingerprint and bucket epoch, no later drop, and the fence. Reads of it pass `Satisfy`, under the node's own horizon.

| While the node was down | What stops a wrong row |
| --- | --- |
| A restore, a rollback with memory, `pg_rewind`, or a failover, to before M | The stamp is missing or another, the history lacks the position, or the primary's log is shorter. |
| The same to after M, or a crash | Nothing needs to. The rows were true at M, and the present log's keys are named. |
| Twins, on one timeline number | If they parted before M, only one has the stamp. If after, the served one's keys are named. Which one is served is not the file's business. |
| `pg_resetwal`; recycled WAL | No survey or scout can read it, and the file is not used. |
| A dump is restored; a table is rewritten; a label is renamed; `tables` or `routing` changes | The fingerprint differs. Rows that a dump only inserts are in the log. |
| `pg_upgrade`; a database made from a template | The system's id, which includes the database's oid, differs. |
| Writes under `wal_level = replica` | The scout names the table, since deletes lack their keys. |
| A bucket moves, perhaps back | Its epoch differs. The rows that changed are named as well. |
| A list or an absence changes | The scout names the keys before and after, or the table. A list is loaded whole or not at all. |
| `freshet drop`, or a spot check's | etcd has its count, and the node reads that before any file. A node without etcd removes the file before the command returns, and [marks the drop in the WAL](bugs/W807.md). |
| A bad release, another cluster, another secret | The header differs, or does not open. |

**Tokens.** A loaded row is labelled with the position at which the node caught up, on the present timeline, and never with one from the file. So a session that reads it gets what a fill at that moment would give: a position of the present run, at or past the row's commit.
It cannot go backwards, and `LOST` is judged by the lineage, which the file never touches. In 6,000 seeds of random restarts there were 740 needless alarms in 1,000 seeds with saved rows, and 684 without, which is within their noise.

**One fact of a file reaches a keeper:** where the writers from before the publication had ended. It counts only once M is found, under the same facts, and only for that answer.

### What it does not cover
- A drop that etcd never got, or has lost, once every node that knew of it has stopped: see [its two histories](bugs/forgotten-drop.md).
- A machine that is rolled back with its memory, and then writes records that end at the very same positions: a subscription's commit at M, or one that ends where the scout starts, if that is past M's stamp. A lapse has the same limits. See [below](#a-rollback-with-memory).
- Rows that were changed without WAL, as by editing files.

### A rollback with memory
The manual assumes that such a primary is restarted before it takes writes. A restart is enough: it begins another run, so a subscription's stamp no longer counts, and its first record comes before any transaction's.

| The saved row 1 is right | It is wrong |
| --- | --- |
| Row 1 is updated, and a subscription's commit ends at M. A node saves its rows and stops. The log goes on. | The same, but the machine is then rolled back to before the update. Row 2 is updated instead, in as many bytes, and the same commit is applied again. |

The run, the stamp, and all that a stream or a probe shows from M on are the same, and a stream cannot start earlier. So without scouts no node can tell. With them the assumption is a choice, and these were weighed and not built:

- The commit's record also has the subscriber's own time. To put that in the file takes a survey for each save, and a new question to the keepers.
- To refuse every subscription's stamp takes a survey for each load, which would end saved rows without scouts, and on every shard that a subscription feeds.
- For the scout's start, a survey could require that each transaction which was running there has ended by M in the present log.

A running node's lapse rests on the same stamps, so none of them would end the assumption.

## The review
An independent tester (a model) read A to E against the code, and staged histories on real servers, comparing every row, absence and list with PostgreSQL.

**The verdict on B: a landmark needs no witness of its run, if its stamp has the primary's own time.** No history broke that. The first argument had two holes, each of which gave wrong rows on real servers, though only after a restore that repeated the old log closely.
[A subscription's stamp](bugs/relayed-stamp.md) can be written twice, and in A, [a late node](bugs/saved-after-landmark.md) missed DDL after its landmark. Besides, [a drop could leave the file](bugs/saved-before-drop.md), and [a slow recovery](bugs/slow-recovery.md) cost it. All four are fixed.
The code also did not check that all pieces of an answer came under the same facts, as C says. It now does. That was found by reading, and no test provokes it.

| Staged, with no wrong row | What became of the file |
| --- | --- |
| Changed keys, upserts, `COPY`; a transaction that was open through 12 checkpoints, or prepared across the save and a restart; a table's data restored from a dump; a move to another tablespace; a copy from exactly the place; `columns` changed and changed back; other `copies` | The changed keys were left out. |
| A spell unpublished, unlogged, under another replica identity, without the schema's privilege, or under `wal_level` `replica` or `minimal`; a swapped table; a collation; a partition attached, detached, reattached, or passing with a row; a rewritten `pg_class` | The table was left out. |
| A copy that repeats the commits with one other key; `pg_rewind`; `pg_upgrade`; `pg_resetwal` after a crash; a template renamed into place | It was not used. |
| Eleven truncations and garblings; another cluster's file; a rotated or removed secret | The sound blocks were loaded, or it was not used. |
| `SIGKILL` in four saves and around four loads of 149,000 rows; a return with 16 MB of 512; a full or read-only tmpfs; a FIFO for each file | The last whole file stayed. The first read came within 1.3 s, and a stop took at most 3.6 s. |

Only reasoned: a clock that is set decides only when a file expires, and a replaced or renumbered shard has another system id or other epochs.
A directory that the node's user may not write to stops the start with an error. That is meant, since it is a mistake of the settings.

## The file
Each shard has one, of blocks under AES-GCM, with a key from HKDF over a random salt and the node's secret. The block's number is the nonce, so blocks cannot be moved between places or files.
A node without `auth` uses the empty secret, so there is one format and no separate checksum. A lone node's peer secret is drawn at each start, so it uses the admin's.

The first plan was to save nothing until the node is warm. That skipped whole periods whenever slots were moving. It is enough to leave out a shard whose own file is still being loaded.
The first loads gave up at one failed survey, but nodes that start together can use up a member's senders, so they now ask again for 4 s.

## Who saves, and how often
Saving 2 GB every 30 s writes 5.8 TB a day. The losses below are from a model of one Tramline shard after a crash of all nodes, at the mean age of a file: half a period, and for the last design the 33 s of its save too. Only the last design was built.

| Design, for 20 nodes of 2 GB | TB a day, each | Rows kept | `lost_s` of the refill | Besides |
| --- | --- | --- | --- | --- |
| All save, every 30 s | 5.8 | 86% | 0.02 | It wears out a disk. |
| A shard's two keepers save it, every 30 s | 0.6 | 86% | 0.02 | Each node then copies 1.8 GB, for 10 s at 185 MB/s, while it is cold. |
| **All save, at 20 MB/s** | 1.7 | 50% | 0.22 | A clean stop saves anew, and keeps 99%. |

Keepers alone also fail where it matters most. With two copies on 32 nodes a keeper holds a sixteenth of its shard, since slots cut across shards. Larger fleets change each row less often, so they lose less by a long period.

Since then [a load of 2 GB was timed](full-restart.md#the-rows-at-the-real-size) at 1.5 s, against those 10 s of copying and a target of 1. That leaves no doubt, so saving by keepers alone was not built.
Keepers could also save their own shards more often, besides. By the model, that would spare 3.7 s of each shard's origin limit after a crash of all nodes, for 3.3 s of copying.

## Figures
All are from a crowded machine of 32 cores. No answer was wrong.

**Six nodes end and start at once,** with three shards and 6,000 reads a second under an origin limit of 256. One build (206eec30) ran without and with `data_dir` in turn, at a load average of 140 to 330.

| Seconds of traffic refused | Without | With |
| --- | --- | --- |
| `SIGTERM` | 2.00, 2.52, 1.64 | 0.49, 0.68, 0.04 |
| `SIGKILL`, with files 17 s old | 1.93, 2.75, 1.71 | 1.81, 0.31, 0.31 |

`workloads/tramline-restart.yaml` met its limits at scale 0.1. An earlier run at 0.25, in which the generator fell behind, refused 37.5% around the crash against a limit of 37%, and one read in calm time.

**Loading** 3 million rows, or 1.9 GB, from the page cache took 2.5 s on four loaders, and 8.7 s of CPU. Inserting took 5.3 s of that, decrypting 0.8 and reading 0.4, so the rules and decoding add a third. Catching up took 0.4 s more.
A stop saved the 1.9 GB in 4 to 5.5 s, on one core. Both [are quicker now](full-restart.md), and [12 GB have been run](larger-fleet.md).

**Seats.** With two copies on eight nodes, 26% of the saved rows were of slots that their node no longer held, since seats went by the order of return. With the seat saved too, none was.
Slots also follow a node's name, so a pod with a new name finds only part of its rows, unless it holds all slots.

**A zone that returns after 20 s** had files 36 s old, and copied 38% of its entries, which misses the target of 25%. It loaded 16,500 and copied 10,000 of 26,600, so nothing came twice:
a quarter of the saved rows had changed, and the rest were new. A later one had files 31 s old, and copied 29 and 30%. **The target is still missed.** By Tramline's rates, these shares of a shard's 58,000 entries change or are new:

| Seconds from the save to the return | 20 | 31 | 37 | 105 |
| --- | --- | --- | --- | --- |
| Share, % | 23 | 33 | 37 | 68 |
| That is | A save at the moment of the loss | The later run | The first | The mean for 2 GB |

So a node copies only what has changed, and the target needs a file that is under 2 s old when the zone is lost. To log each change would write 28 MB/s, or 2.4 TB a day.
To save only what has changed, every 30 s, would write as much as today, and bring 68% down to about 37. Each such file would need a place and a catch-up of its own, and that was not built.

**A save's effect on the p99** was lost in the machine's noise, until a patched node saved only in the first half of each second, and the halves were compared. It held 1.9 GB on four cores, under 35,000 reads and 2,000 writes a second, with a p99 of 0.5 to 1.2 ms.

| The save | Change of the p99, in each run |
| --- | --- |
| Does nothing | -3% |
| Scans and encrypts 150 MB/s | +3% |
| And writes, leaving the flush to the kernel, later and on other cores | +6% |
| And syncs every 8 MB | +19%, +90%, +42%; at 50 MB/s +28%, +27% |
| The same on a thread of its own; under `SCHED_IDLE` | +51%; +17% |
| Begins to flush each block at once, at 150 MB/s; with the syncs too; each megabyte | +18%; +47%, -14%; +36% |
| Begins to flush each block at once, at 60 MB/s, with the syncs too | +15% |
| **The same, with one sync at the end** | **-2%**, in the only run |

The guess had been Go's scheduler, or the partitions' locks. It is the flush. Single runs differ by more than the target of 10%, so the last row is no proof that it is met. The slower rate makes a file of 2 GB 20 s older.

The tenfold rig's stage `saving` now repeats that comparison. The save runs in one slice of 200 ms in three, for 30 s, on a node of 8 cores with 2 GB, 40,000 changes and 100,000 reads a second.

| Hits, in two runs each: while it saves; the two other slices | p90, µs | p99, µs |
| --- | --- | --- |
| Paced by the bytes written (e7750d0a) | 409; 297, 305 | 11,839; 2,255, 2,239 |
| | 140; 120, 127 | 2,207; 1,919, 2,255 |
| **Paced by the bytes scanned, in steps a quarter as long, with the shards' blocks staggered** (c2cfa97e) | 357; 377, 359 | 1,871; 1,959, 2,191 |
| | 259; 319, 297 | 2,287; 3,087, 2,495 |

All shards' blocks used to fill together, so a save began by scanning 8 MB with no pause, and then wrote them at once. The three changes were not timed apart.
The save takes 0.17 cores, and now shows no effect. But the machine was crowded, and the two idle slices differ by up to a fifth, so a rise of 10% on an idle one is not ruled out. The stage does not reach the save's last sync.

## Which files are used

These add to [the manual](../docs/operations.md#saved-rows).

- Loading needs [scouts](../docs/lag.md#allowing-it), which read at most 4 GB of a shard's WAL. Without them it works only while another node has kept the shard since the save, for up to 20 s.
- A node ignores files of another release or cluster, and rows from before a `freshet drop` or a change of `tables` or `routing`. It deletes them after two crashes within a minute of loading.
- If the last commit before the save was a subscription's, the file is used only while the same run of the primary lasts.
- A node copies from its peers only the rows that it has not loaded.
- Saving at 20 MB/s writes 1.7 TB a day. A stop allows its save 3 s, and 5 s for each GB, up to 60 s.
