# TZ2: no stream started while DDL committed more often than a slot takes to make

## Found by
An independent tester (a model).

## How it showed
Some write transaction of 0.5 s was always open, and a script added a partition every 300 ms. After one lost connection there was no stream for the 20 s that the script ran, and the error still named the lost connection.

## Cause
The fix of [N2](N2.md) made a slot again if any published table had changed meanwhile, without end.

## Fix
By `snapbuild.c`, a new slot overlooks only transactions that have ended by its first start. The harm lasts because the decoder keeps the snapshot that it built before then, until the next DDL, and keeps what it cached under it.
`START_REPLICATION` reads from the slot's `restart_lsn`, and so goes through the same stages again. From a later `restart_lsn` it restores a saved state whose `xmin` is past all those transactions, and builds a new snapshot.

So such a slot is advanced, to ends of records only, until its `restart_lsn` has passed its first start. That needs open writers to end, but no pause in DDL. If it takes longer than the attempt's limit, the slot is made again with twice the limit.

Advancing once is not enough: with that, `TestASlotThatWasMadeAcrossDDLIsNotUsed` fails in all three cases.
Considered and not built: streaming from the unsound slot while distrusting the changed tables. That needs new state in the keeper, and a second stream to replace the first.

After a second of starting, the error says that the stream is starting, and gives the old error as that of the stream before.

## Cost
A start across DDL waits for further rounds of open writers, and forces a record in each. The tester's case had a stream after 2.4 s, and no refusal.

## Test
`TestAStreamStartsWhileDDLGoesOn` and `TestASlowStartIsNotBlamedOnTheEndOfTheStreamBefore` fail without the fix.
