# brief-filter: writes behind a partition's short-lived row filter were missed

## Found by
A tester (a model), with contrived steps.

## How it shows
The set-up's event trigger is missing or turned off. Between two probes, the owner of publication `freshet` lists a partition there with a row filter, writes, and takes the partition out again.
19 of 20 rows were stale 2.1 s later. `freshet drop --table` ends that.

## Cause
The stream leaves the writes out. A filter on the table itself replaces its row in `pg_publication_rel`, which shows. A partition has no row there before or after.

## What was tried
On PostgreSQL 18, looking for a trace:

| Trace | Result |
| --- | --- |
| `xmin`, `xmax` and `ctid` of every row of `pg_publication`, `pg_publication_rel`, `pg_class`, `pg_attribute` and `pg_depend` | The same before and after |
| The stream | No message. The partition is described again only at its next write, which may never come, and as after any `ANALYZE`. |
| The statistics of `pg_publication_rel` | They had not counted the insert when the commit returned. Replicas never do, and a crash discards them. |

So to probes and streams, this history equals one in which the partition was only analyzed. The filter can be made harmless, though:

| Option | Result |
| --- | --- |
| Require `publish_via_partition_root`, under which PostgreSQL ignores a partition's filter | It works, and has a test. But every write to a partitioned table then costs a fill, which makes [2.5 times the origin reads](../in-place-update.md), and a new column empties the table's cache. |
| The same, but keep the streamed rows while the stream has described no unknown partition | Not built. A change no longer names its partition, and nothing tells the stream when one that was briefly attached has gone. |
| List every partition, so that a filter must replace a row | Not built. Without the event trigger, each new partition would stop the table's reads until `freshet.publish()`. |

## At first
A set-up that ends with no enabled event trigger takes the first option, and only it pays the price.

The bug remained if the set-up's guard was undone afterwards: a superuser turns the trigger off, or the publication's owner turns that option off. `SET event_triggers = off` shows in no catalog,
so only the first or third option for everyone would stop it. That would cost all users of partitioned tables, and was not chosen.

## A second reading
A second reader (a model) found two cases in that, and only one is proved.

- **`SET event_triggers = off` is the assumption of [removed-triggers](removed-triggers.md).** It takes a superuser who turns the set-up's guard off on purpose, and no catalog or stream shows it.
- **A guard that is dropped, disabled or left off was a bug.** `pg_event_trigger` and `pg_publication` show it.

## Fix
Nodes refuse a partitioned table that has neither guard, and name the command that ends that. The `xmin` of the trigger's row is part of such a table's version,
so its entries also go if one transaction disables the trigger, hides a write and enables it again. Plain tables pay nothing.

To drop the entries without refusing would leave the hole open for as long as the trigger is off. A set-up of an earlier format is not refused, since one by a plain role had neither guard, and must be served during the upgrade.

One more way was left: a transaction adds the filter while the trigger is disabled, and writes only after it has been enabled. To wait for every open migration had seemed too dear.
But only one that holds a publication's lock matters, so probes now count that as an old writer of the tables that it has locked.

`event_triggers = off` still hid writes. These ways were thought through:

| Option | Obstacle |
| --- | --- |
| `publish_via_partition_root` for all, keeping streamed rows unless the stream describes an unknown partition | The old row's kind goes by the parent's replica identity, so any change to a partition would still have to empty the table. |
| A second publication that lists each partition, whose rows nodes watch. Filters are joined by OR, and a filter there replaces a row. | It looks sound. Streams must restart when it appears, and each new partition would take a publication's lock, and be refused if it was made with the triggers off. |
| A look at the publication in the row trigger | It misses a writer that already has its locks. |

## The second publication
That one was then built, as `freshet_partitions`. Nodes refuse a table with a partition that it lacks, and drop the entries if a listing is replaced.

| Snag | Answer |
| --- | --- |
| Its lock would make migrations of different tables wait for each other | Partitions are listed at the commit. Only one whose updates would fail is taken out at once. |
| A writer can outlast a gap in the listing | A listing that is later than its partition's attachment has nodes wait for old writers. That goes by transaction ids, so it misses a gap that a transaction older than the partition ends. |
| Before PostgreSQL 18, a stream may not name a publication that does not exist yet | A stream names it only if it is there, and ends once a table needs it. So the upgrade refills a shard with a partitioned table. |
| `SET UNLOGGED` fails on a listed partition | The event trigger takes it out first. |

Beside 2,000 partitions, in one run each on a busy machine, the set-up went from 2.3 to 3.8 s, and a new partition from 0.17 to 0.29 s.
To publish everything as the parent's would have been one line, but would end in-place updates for all partitioned tables.

The schema drill used to disable the trigger in half of its rounds. That would now empty the partitioned tables just before each change, and so hide a wrong entry. It has the trigger's function only list partitions instead.

## The last two gaps
**A listing by hand, in a transaction older than the partition, passed for timely.** Its ids are those of a partition that was attached under a savepoint and listed at the commit.
To call both late would empty the table at each new partition of a job that uses savepoints. So Freshet now says which listings are timely, and every other is late.

| Where it could say so | Result |
| --- | --- |
| The publication's comment | Not built. A commit locks the publication by writing that comment, and would lose the ids of one that it had waited for. |
| A function for each such listing | Not built. A `--clean` restore of an earlier dump could then not drop the schema. |
| The listing itself, as the filter `WHERE (true)` | Chosen. It comes and goes with the row, and hides nothing. |

**A commit that cannot lock the publication leaves its partition unlisted,** and a filter could then hide writes. That looks like no filter at all.
To refuse the table would stop it whenever it gains a partition beside a long migration. It now counts as having an old writer until the listing, so its reads go to the database within the origin limit.
[Few migrations](left-unlisted.md) hold that lock. If one rolls back, that lasts until the next one on a partitioned table, or `freshet.publish()`, which `doctor` advises.

## Test
`TestABriefRowFilterHidesNoWriteFromASetUpWithoutTheEventTrigger` and `TestABriefRowFilterHidesNoWriteOnceTheEventTriggerIsTurnedOff` fail without their fixes, as does `TestARowFilterHidesNoWriteOfATransactionThatOutlastsTheDisabling`.
So do `TestABriefRowFilterHidesNoWriteOfASessionThatSkipsEventTriggers`, `TestOnlyAPartitionThatIsListedLateHasOldWriters` and `TestAStreamTakesUpAPublicationThatIsNewerThanItself`. `TestABriefChangeToBothPublicationsHidesNoWrite` alters the second publication too.
`TestAListingByHandIsLateThoughItsTransactionIsOlderThanThePartition` and `TestABriefRowFilterHidesNoWriteToAPartitionThatAwaitsItsListing` showed the last gaps.
