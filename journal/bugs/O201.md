# O201: No LOST after a dump was restored over the database

## Found by
An independent tester (a model), on real processes.

## How it showed
A session cancelled a trip. `pg_restore --clean` put an earlier dump over the same database, with the nodes running. The session then read the live trip.

## Cause
The server, the database's oid and the log all went on, so the token's run was the current one. Nodes saw that the set-up's tables were new, but used that only to doubt the buckets.

## Fix
A run now records where it was found with such tables. Every token from before, of that run or an earlier one, is lost. Nodes pass that on to each other and to etcd, and one that starts compares the tables with its account.
To cut the earlier runs short was considered. The rules for two logs at one position would then have doubted later failovers.

## Cost
A write between the restore's end and the keepers' next probe can get a needless `LOST`. A dump that leaves out schema `freshet` looks like a migration that replaces the tables, and is not reported.

## Test
`TestADumpThatIsRestoredOverTheDatabaseIsReported` got the older row without the fix.
