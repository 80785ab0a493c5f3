# same-timeline: a silent member is started as a primary with no promotion (partly open)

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

- **The set-up's role may read no file.** All that it can store is in the log, which a replica has too. Crash recovery resets unlogged tables, statistics and the control file's recovery point in both histories.
  Settings may be the same on both servers, or change at any restart.
- **B has A's label, host name and port,** as a clone of a whole machine does. It is then A after a power cut, bit for bit.
- **B has A's label, and the shard had no replica at its last set-up.** It is then a lone server whose container has been made again. This one is a choice: to hold B is to hold that restart.

## Cost
A restored base backup waits for a node. So does a primary that has replicas, under a new host name or port. Each plan of a write's test reads two small files.

## Test
`identity_test.go` in the set-up, and `same_timeline_test.go`. Expected to fail: `TestASilentMemberIsHeldUnderASetUpThatMayReadNoFile`.
