# TF3: a database that was dropped and made again with its oid kept the old one's entries

## Found by
An independent tester (a model), attacking the fix of [N4](N4.md).

## How it showed
After `DROP DATABASE app; CREATE DATABASE app TEMPLATE copy OID ...`, plain, token and strict reads gave the old rows until the monitor came to one.

## Cause
The oid, the catalog and the files' numbers were all as before. The streams ended, and a scout bridged the gap: the copy is logged as whole pages or not at all, so it found no changed key.

## Fix
A scout fails at a record that creates its database, so the gap costs the shard's entries. A move to another tablespace logs the same record with the database as its own source, and still passes.
The `xmin` of the row in `pg_database` would also have told, but it changes with a mere `GRANT`.

Tokens from before get no `LOST` in this case, since the database's identity is the same.

## Cost
None.

## Test
`TestADatabaseThatIsMadeAgainWithItsOidLosesItsEntries`, under both strategies. Both failed before the change.
