# same-timeline: a silent member is started as a primary with no promotion

## Found by
The design of the interlock, which listed it as an assumption. At 127bfb3 it took a server that was not listed.

## How it showed
Replica B is out of the keepers' reach, and is started without its `standby.signal`. It acknowledges a write. A strict read returns the row from before that, from A.

## Cause
An admission stood for a timeline, and B has A's.

## Fix
It now also stands for the data directory's `backup_label.old`, the host's name and the port. [interlock-sql](../interlock-sql.md) has the options.

What is left rests on three histories. In none does B hear a node.

1. B is dead, and A runs. Reads must go on.
2. B is cut off, and is started as a primary. Keepers see the same as in 1, so B must hold its writes.
3. B was the primary, everything lost power, and B starts first. It must take writes.

So B has to tell 2 from 3 by itself, and cannot in these cases:

- **B has A's label, host name and port,** as a clone of a whole machine does. It is then A after a power cut, bit for bit.
- **B has A's label, and the shard had no replica at its last set-up.** It is then a lone server whose container has been made again. This one is a choice: to hold B is to hold that restart.

## The second reading
The three histories hold, and so does the case of the clone. The rest is not proved:

- **A role that may read no file** was thought to have no mark outside the log. It has [two](#without-a-superuser).
- **Two cases were missing,** both while B has not replayed an admission of the present primary. B may be the former primary of the same timeline.
  Or it may come from `pg_upgrade` and `rsync`, with no write or set-up since.
- **History 3 fails under a new host name,** if the shard has replicas. That restart cannot be told from a snapshot of the disk on another host, so one of the two promises must give.

It also found these, on real servers:

| History | Was | Now |
| --- | --- | --- |
| A hands over to B on timeline 1, follows it, and is started without `standby.signal` | A took writes. It had its old mark, and with no label it also passed for a new cluster. | Another server's admission voids the mark. The cluster has a sequence of its own. |
| `ALTER ROLE ... NOSUPERUSER` for the set-up's role, with no node running | Writes failed, since the label and the place read as 0 | The unlogged table below decides |
| The label is deleted under an open session | Old and new sessions overwrote each other's admission | An admission is never recorded from a cached plan |

## Without a superuser

| Mark | Clean restart | Crash | Verdict |
| --- | --- | --- | --- |
| A physical slot that reserves no log | Kept | Kept | Taken. Its name is part of the admission, so another server's admission voids it. It takes `REPLICATION`, which RDS's administrator lacks, and Patroni drops it. |
| An unlogged sequence with that name | Kept | Lost | Built first, and passed on 18. On 16.14 and 17.10, a promoted replica's gave "bad magic number in sequence", which failed every write. |
| The size of an unlogged table | Kept | Lost | Taken. It takes no right, and covers a dropped slot and a change of the role's rights. |
| The port | Kept | Kept | Taken, but most members share one. |
| `inet_server_addr()` | | | Not tried. It differs between connections to one server. |

A primary that crashes and has no slot cannot be told from B, so it waits for a node. A shard with no replica still admits itself, and gets no slot.
A snapshot that keeps `pg_replslot` and the port is now the case of the clone, since this role cannot read the host's name.

A tester found that slots leaked: three restores of a dump beside the shard, each dropped again, left three, and `interlock: off` left one. An admission now drops those of databases that are gone, and that set-up its own.
Two limits of the table's size remain. A data-only restore of schema `freshet` into a held copy with the primary's port admits it. `VACUUM FULL` removes the mark if the admitting transaction was rolled back.

## Cost
A restored base backup waits for a node. So does a primary that has replicas, under a new host name or port. Each plan of a write's test reads two small files.

## Test
`identity_test.go` and `naming_test.go` in the set-up, and `same_timeline_test.go`.

## The choices are taken back
Each of these failed a test on real servers first (`address_test.go`).

| History | Now |
| --- | --- |
| A snapshot of a server that was set up before its first replica took writes on another port | The exception for lone servers is gone. |
| A primary with replicas that restarted on another port waited for a node | The disk's mark also names the machine's boot, the mount and the path. While those stay, it is the very same directory. |
| A snapshot with the port and the slot took writes under a lesser role's set-up | [The address](M203.md) tells them apart. |
| A data-only dump gave a copy the unlogged table's page | The table keeps no row. `VACUUM FULL` therefore removes the mark, which errs towards a wait. |

## The waits that stay (open)
Under a new host name on another boot, or with no right to read files at a new or [a local](M203.md) address, the server has just what a snapshot of its disk has elsewhere. That now holds a lone server too.
After a crash with no slot, it has just what a replica has that was started without `standby.signal`. The address could tell those apart, but not where a floating address moves to that replica, or containers on several hosts have the same one.
To let either take writes would give stale reads in the other history. `TestAPrimaryWithReplicasAndNoSlotNeedsNoNodeAfterACrash` is expected to fail.
