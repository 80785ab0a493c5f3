# D202: No LOST for a reader after an undone failover

## Found by
An independent tester (a model), on real processes.

## How it showed
A session read a write on a promoted server. That server and the only node died within half a second, and the failover was undone. The session got the older row.

## Cause
The run had not reached etcd's account, and a reader's token of an unknown run on a later timeline was kept.

## Fix
That of [D208](D208.md): an unknown run with no note is lost, for readers too.

## Cost
None besides.

## Test
`TestAReadOfAnUnknownRunIsKeptOnlyByItsNote` fails without the fix.
