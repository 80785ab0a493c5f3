# V406: One table's restore was silent in three set-ups (the rest is assumed)

## Found by
An independent tester (a model), on real processes.

## How it showed
[U305](U305.md) remained for a partition under `interlock: off`, and with no event triggers for a partition or a table without the interlock.

## Cause
The only sign was a trigger of Freshet's that the dump brought, and `freshet.publish()` looked for it only on a listed table.

## Fix
The event trigger also notes a table that a dump makes [under a dropped partition's name](V504.md). That comes before its rows.

With no event trigger, nothing runs in that session. So each primary key now has a comment, its *birthmark*, with its table's name and oid. A dump carries that to a table with another oid.
Nodes refuse such a table, and `freshet.publish()` notes the restore and renews the mark.

| Option | Verdict |
| --- | --- |
| Remember each partition's name and oid | A partition that is filled and then renamed would look the same, and give a false `LOST`. |
| Mark a trigger | There is none under `interlock: off`. |
| Mark the table, a column or an index | Users comment on those, and `LIKE ... INCLUDING ALL` copies the last two. |
| Tell a whole database's restore by the parent's own mark | Built first. It missed [R501](R501.md). The mark now has the oid of `freshet.shard`. |

## What is assumed
Whoever restores a single table or partition stops its writers and runs `SELECT freshet.note_restore()` first. These two histories run the same statements, under the same settings:

1. A partition is set aside, and an old dump that has none of Freshet's marks makes it anew. A session's write is gone.
2. The same is done with a dump that was taken after the write, to move the partition to other storage. Nothing is gone.

A second model tried to tell them apart, and found no way:

| Attempt | Why it fails |
| --- | --- |
| Compare the rows with the old partition's | That takes a scan at every detach or drop, and with no event trigger the old rows are gone before any of Freshet's code runs. A migration may also change rows on purpose. |
| Keep a mark in the rows | The tables are the application's. |
| Read the dump's age | A dump's statements have no time or position. |
| Report both | With no event trigger, every migration that rebuilds a table would give `LOST`. With them it is affordable for a partition that keeps its name, but would be one more sign that a rename or a crash evades. |

## Where the signs end
With event triggers, a partition whose predecessor was detached or renamed, or dropped before a crash, shows only by its trigger or its comment, as below.
To note a detached partition's name too was weighed, and not built. With no trigger or comment, a dump from before the detach looks like an archive from after it, whose return loses nothing.

The comment comes after the rows. Until then a restored partition is like a new one that is being loaded, so a session that reads it is not told. To refuse every partition whose name is reused would end that, but would stop the whole table for those who recycle partitions.
With no event triggers, a restore that leaves out the comment is not reported, unless it brings a whole table's triggers. That includes `pg_restore -t`, `--no-comments`, a key with a user's comment, and a dump that is older than the marks or than schema `freshet`.

## Cost
A needless alarm after an archived partition's dump is loaded. A comment on each primary key, and one more look-up for each relation in a fingerprint.

## Test
`TestADumpOfOnePartitionIsReported` and `TestADumpOfOneTableOrPartitionIsReportedWithNoEventTrigger` fail without their fixes. `TestNeitherAMigrationNorAWholeDumpPassesForAPartitionsRestore` has what must give no alarm.
`TestASessionThatReadsDuringAPartitionsRestoreIsToldWithNoEventTrigger` and `TestARenamedPartitionsRestoreIsNotedWithNoTriggersOrComments` break the assumption.
