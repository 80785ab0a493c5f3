# N405: A query hid that a dump was restored

## Found by
An independent tester (a model).

## How it showed
After `pg_restore --clean`, a session's query gave the row from before its write, with no `ErrWriteLost`.

## Cause
A primary vouched for a part by its start, timeline and position, which such a restore leaves alone.

## Fix
It also gives the oid of one of the set-up's tables. Once that changes, earlier parts go to the nodes, as after a failover. The nodes are also asked about parts from before the process first heard the primary.
If they give no verdict on those, the query answers: otherwise no new process could fall back while Freshet is down.

## Cost
A strict read for a session's first query in a newer process.

## Test
`TestAQueryDoesNotHideThatADumpWasRestored`.
