# Look-ups: what may be declared

**The problem.** Tried with a ride platform's natural schema, Freshet could serve none of its reads. Trips have `id` as their primary key and are sharded by rider,
and many reads are by another column.

**The decision.** A look-up is a table whose key is not the primary key. Each write names the entries of its old and new values, so fence, floor, lease and failover
need nothing new. The catalog describes every table by its primary key first, and a look-up then swaps in another key and adds a `fill.Selection`. In the set-up,
the view `freshet.keys` gives a look-up's columns where it gave the primary key's. Triggers, tokens and moves all read that view, and so followed with few changes.

## Is there an index?

| Option | Outcome |
| --- | --- |
| `EXPLAIN` the query | Not tried. It waits for the table's lock, and a probe must not. Its answer also changes with statistics, which the fingerprint cannot cover. |
| Compare the text of `pg_get_expr` | Not tried. That too opens the table, and one predicate has many spellings. |
| Read `pg_index`, and the predicate's stored tree | Chosen. It takes no lock, and gives the same on every member. |

That a predicate follows from `where` is not enough: the planner must be able to prove it, or the fill scans. So package `predicate` knows only tests that the planner knows,
and anything else is a refusal that prints an index which would do. A test holds 46 pairs of look-up and index against `EXPLAIN`, and runs each printed fix.

Three things are let through on purpose, and each lets a fill read more than it pays for, though only rows of its own key:

- The index need not have the primary key that breaks ties. `(rider, started_at)` is what users have, and PostgreSQL sorts only the ties.
- A partial index may be wider than `where`, as `status <> 'done'` is. It need only test the column.
- A list with `max_rows` needs no order in its index, since it is read whole.

A deferrable constraint is no key: two rows can share it until the commit, and the stream applies their changes one by one.

## The replica identity

`FULL` logs the whole old row, so an index that has the primary key is now accepted too. That opened a way to harm the application: without that index, PostgreSQL rejects every
update of a published table. After a plain `DROP INDEX` the event trigger unpublishes the table. A concurrent drop commits the index as invalid and then waits, and allows no write
before it. So it is refused at its start, by the query's text.

A new partition gets the default identity, whatever its parent has. The event trigger changes only partitions that its transaction has made or attached, and so has locked already.

## Where the set-up keeps a look-up

A new column in `freshet.tables` would stop every subscriber of a publication of all tables. So the definitions are in a function, `freshet.lookups()`. A shard from before
look-ups needs its view replaced, which holds up tokens until the commit. That is done only when the file has a look-up, once, in a short transaction of its own.

## What was wrong at first

- A relation counted as confined only if all its tables were marked so. A look-up that was being added, or had a misspelled column, then had the absences of its siblings refused.
  All of a relation's look-ups are routed alike, so now one mark does for them.
- The triggers belonged to the first name in the alphabet. Adding `active_trips` beside `trips` would have replaced them, and had every row read again. They now stay with their name.
- A move would have scanned the relation once for each look-up, while its buckets are closed. One scan now covers the columns of all.
- A plain table was to inherit `route_by` from a look-up. That changes its signature, so adding a look-up would have had it refused. Only look-ups inherit.
- The printed `ALTER TABLE ... REPLICA IDENTITY` had PostgreSQL reject every update, if another publication had a column list. The event trigger now fails that statement.
  It goes by the catalog, since to plan an `UPDATE` there could run the table owner's functions as a superuser.
- A new type for an identity's column rebuilds the parent's index, and PostgreSQL leaves the partitions with no identity. The event trigger now gives it back.
- A comment got `DROP INDEX CONCURRENTLY` past its guard.
- After the documented way back to 127bfb3, a node whose file never had a look-up took it from etcd as a plain table, and answered `of_rider:7` with the row whose id is 7.
  A description with look-ups now has format 2 in etcd, at which that release does not start.

## Costs

PostgreSQL 18 on a shared machine, wall time in one run: the best of 30 fingerprints, and of 5 statements. A fingerprint is taken when the sign says that the catalog may have changed, not at each probe.

| Tables on one relation | Fingerprint | With 500 partitions | Creating one more partition |
| --- | --- | --- | --- |
| One plain | 0.35 ms | 12 ms | 80 ms |
| One look-up | 0.63 ms | 28 ms | 87 ms |
| One plain and three look-ups | 1.05 ms | 85 ms | 191 ms |

Each table reads its relation's partitions for itself. To read them once for all would be the next saving.
But from 200 relations on, counted for each table, a probe takes no whole fingerprint: after its first reading, it reads only the groups of 32 partitions that were invalidated.

## Limits on costly lists

These add to [the advice in the manual](../docs/tables.md#keep-lists-small).

- A list that costs over 1.5% of the origin limit slows the shard's other misses.
- PostgreSQL may read many more rows than a miss has paid for, as with a wider index, old statistics, dead rows or many ties. The extra rows become a debt, which half of the limit pays off, for up to 30 s a key.
  Keys that are known to be so costly take turns, and get no spot checks. If three keys that were not known to be costly are in debt at once, every key of that look-up is treated as costly.
- A key that lacks the partition column makes each miss plan for every partition, which the limit does not count. That takes about 0.1 s for 1,000.
- A full list is read again when a row leaves it.
- Each edit copies its list. For lists over about 10 kB or 50 rows, a node does about 200 MB of that at once and 500 MB a second, counting 150 bytes more for each row. Beyond that it drops those that are written to.
- A look-up is refused if its index neither has nor tests a column of its `where`.
