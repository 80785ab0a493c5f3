# UE3: with no replica and no stream, DDL on one cached table has all tables refused

## Found by
An independent tester (a model).

## How it showed
A lone node's only replica was marked out and stopped beside an open `TRUNCATE`, `ALTER TABLE` or `LOCK` of one cached table. Reads of the other tables were refused too until it ended.
An open `ANALYZE` did the same. The documents said that only changed tables are refused ([TW1](TW1.md)).

## Cause
The probe looks at the primary's writers only while no transaction may be altering a cached table, and that is one flag for all tables.

## Fix
A transaction that is [seen not to be committing](../stalled-commits.md) holds back no table, whatever it has run. One that is not seen so still holds back all, which is part of [TW1](TW1.md).

## Cost
None.

## Test
`TestAPrimaryWithoutReplicasOrAStreamServesBesideALockOnAnotherTable` was refused before.
