# Z402: While no replica received the log, an `ANALYZE` stopped all reads

## Found by
An independent tester (a model), on real processes. Under `acks: quorum`, the second fix of [P201](P201.md) had caused it.

## How it showed
Both replicas stalled, and autovacuum analyzed a table that is not cached. Every read was refused, though scouts were allowed.

## Cause
Proofs cover that commit, and only a scout on the primary reaches it. Such a scout ended at any commit that announces a change of the catalog, as `ANALYZE` does.

## Fix
It goes on past a transaction that wrote no row but the planner's statistics, by the rule of [the audit](housekeeping.md).

## Cost
That scout makes one more connection at its start. Real DDL in such log, even on another table, still ends it, and reads are refused until a replica has that.

## Test
`TestAScoutThatIsToKeepToOneCatalogEndsBeforeAnyChangeOfIt` failed before, with its new `ANALYZE`.
