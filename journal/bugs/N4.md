# N4: a database that took another's name, or its place in a `url`, went unnoticed

## Found by
An independent tester (a model).

## How it showed
After `ALTER DATABASE ... RENAME` swapped a restored copy in, 100 of 100 plain, token and strict reads gave the old database's rows, under a green status.
After a reload with another database in `url`, about 160 of 200 keys did. A `fill_url` that led to a clone had been only a lead, and also gave the clone's rows.

## Cause
Nothing named the database. A replica replays a rename without ending sessions, so streams, probes and fills stayed in the old one, whose stream passed every
position of the shared log with no changes. A copy made from a template even has the same fingerprint.

## Fix
A history's system now covers the database's oid, so another database starts the shard over as another server would. Each probe ends by checking that its database
still has the URL's name. Streams check the oid at login, and fills in every batch. A keeper that a reload leaves with none of the shard's databases restarts at once, not
3 s later. Advisory locks belong to a database, so a roster names it, and nobody spends in the new one until every node has left the old.

The oid is read from the path of `pg_class`. Looking it up by `current_database()` could find the database that has just taken the name. Putting the oid in the fingerprint
was considered and dropped: the old stream would have stayed open.

## Cost
The shard refills after a swap. One more query when a probe connects, and one more column in each batch of fills.

## Test
`TestADatabaseThatTakesTheNameIsFollowed` (all three layouts), `TestAFillURLThatLeadsToACopyFillsNothing` (it got the copy's row) and
`TestNobodySpendsInAnotherDatabaseWhileANodeHasTheOldOne` each failed before the change.
