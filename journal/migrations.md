# Migrations that fail closed

## Problem

The event triggers were written never to get in a migration's way. They turned their errors into warnings, went by the query's text, and believed their own settings.
Testers (models) found a dozen ordinary migrations that left a table without triggers, with unread rows, or unable to take an update. A table's owner could also have its code run as the superuser.

## The rule

After a command, the catalog says whether it concerned a cached table. If so, `freshet.publish` mends the table, and any error fails the command. If not, no table of Freshet's is read or locked.

| Question | Answer | Rejected |
| --- | --- | --- |
| Which tables did a drop concern? | The cached ones that the transaction has locked | A list of tags, which lacked `DROP OPERATOR CLASS` |
| What if the snapshot is older than the catalog? | Compare it with the functions that read the present catalog, and raise 40001 if a concerned table differs | Refusing all migrations above read committed |
| Which statement of a query is running? | Split the query once, and count. A function's statement is in `PG_CONTEXT`. | Triggers that take the whole row, and so need no lifting: they would fetch every long value, and fail after a rename |
| What if PostgreSQL will not alter a table with pending checks? | Finish at the commit, from a deferred trigger | `SET CONSTRAINTS`, which would run the owner's triggers early, and as the set-up's role |
| Is this command Freshet's own? | An uncommitted row of an unlogged table says so | A setting; the call stack, which quotes the caller's text; `currval`, which outlives an error |
| Without event triggers, was there a gap in the tests? | A comment on the row trigger has a hash of the triggers' rows | A logged table, which stops subscribers |
| How is a table read as its owner? | By refreshing a materialized view of the owner's, and rolling that back | `SET ROLE`, which code can reset; a definer of the owner's, which can leave prepared statements behind |

## Cost

Nothing was added to a write. These are medians of 15, in one run each on PostgreSQL 18, beside a cached table of 1,000 partitions. The machine's load was near 100 on 32 cores, so only large differences count.

| Milliseconds | Format 4 | Format 5 |
| --- | --- | --- |
| Add a partition | 75 | 59 |
| Drop a partition | 5 | 39 |
| `freshet.publish()` | 29 | 56 |
| Make, alter and drop an uncached table | 19 | 2.4 |
| Make and drop a temporary table | 1.3 | 1.6 |

## The random test

`TestRandomMigrations` mixes up to three sessions' statements by a seed, and then checks the rule. `-migration-seeds` tries more than its four seeds.
With the fix of [Q201](bugs/Q201.md), [Q203](bugs/Q203.md), [Q205](bugs/Q205.md) or [O203](bugs/O203.md) taken out, 3, 3, 2 and 2 of the four failed.
Later rounds rename, detach, and migrate as a mover. At first they missed [unread-rewrite](bugs/unread-rewrite.md), since a table that one round left unchecked stayed so. Each round now begins with all of them checked.
Its first version missed Q205 and O203, since changes that were drawn evenly seldom met. A run of 48 seeds found [a new bug](bugs/overtaken-publish.md).

## Left

- `DROP TRIGGER` is not undone, and nodes refuse the table.
- A table of over 256 MB, or a migration above read committed, leaves rows unread, with a warning. Reads that find no row are then refused.

## What else a migration costs

These rarer costs add to [the table in the manual](../docs/tables.md#schema-changes). None gives a wrong answer.

- A newly cached table keeps rows for under 2 s at a time, until the transactions that were already writing to it end. So may one whose types or publication an open transaction has changed, or that gained a partition beside another table's long migration.
- A transaction over `logical_decoding_work_mem` that was open during a migration may empty the table when it commits.
- A new enum label drops nothing, unless the key or a range uses the enum. `REINDEX` of a key's index drops at most lists and absent keys.
- Dropping a column that precedes the key, renaming an enum label, changing a composite type and moving a partition each drop all of the table's entries.
- A volatile default rewrites the table, and widening a partitioned table's key replaces its primary key. Both drop all of its entries.
- With no event triggers, a partitioned table's row is reloaded after each write, and the whole table after a migration.
- Stored generated columns work, but before PostgreSQL 18 each write to such a row costs a miss.
- With several shards, the set-up reads every key of a new table twice, while writes go on.
- MikroORM drops a schema that it does not know, unless `ignoreSchema` names it.
