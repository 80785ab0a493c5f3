# restore-deadlock: A probe could fail a restore

## Found by
The test of restored dumps, which at first tried again.

## How it showed
Now and then, `pg_restore --single-transaction --clean` beside running nodes ended with "deadlock detected".

## Cause
The restore locks `freshet.ownership` and then `freshet.shard`, and a probe reads them in the other order. The probe gave up after 1 s, which is also when PostgreSQL looks for a deadlock.

## Fix
A probe waits 250 ms for a lock, and may try again at once. Fills and loads of the catalog already waited less.

## Cost
An exclusive lock of 0.25 to 1 s on the set-up's tables now costs a keeper its probe's connection. A `deadlock_timeout` near or under 250 ms can still fail the restore.

## Test
`TestAProbeGivesWayToARestore` fails without the fix. `TestADumpThatIsRestoredOverTheDatabaseIsReported` no longer retries.
