# TJ8: no `LOST` after a lone server's database was restored from a dump

## Found by
An independent tester (a model).

## How it showed
With three nodes, a session read the row from before its write, with no error. Each node logged several changes of log. With one node it got `LOST`.

## Cause
A node took any other database for a newer one. So it went back and forth between its two keepers, while one had yet to probe the new database.
That this then spoils the lineage, where both runs have one name, was inferred and not traced.

## Fix
A node goes back to the database that it left only if a keeper has heard from that one since, as for a failover that is undone.
In the tester's case each node now logs one change, and answers `LOST`.

## Cost
None known.

## Test
`TestAKeeperThatHasYetToSeeTheNewDatabaseDoesNotTakeTheNodeBack`.
