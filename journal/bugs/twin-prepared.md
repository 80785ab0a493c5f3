# twin-prepared: A prepared commit on a server that was never admitted is missed (open)

## Found by
The simulator, once in about 100,000 runs.

## How it showed
1. A has a prepared transaction, and crashes. B is promoted while the record cannot be changed.
2. B commits the transaction, which fires no trigger.
3. A starts as a standby and is promoted again, with B's timeline and fork. The keepers see two primaries, and refuse reads.
4. B crashes. The record can be changed again, and names A. Reads lack the transaction.

## Why it is open
To the record, A's is the first promotion, and B's write is lost as in any asynchronous failover. But the operator keeps B.
While the record cannot be changed, nothing can note that B was seen. A keeper could remember that it saw two primaries, which a restart would undo. That is not built.

## Test
`TestAPreparedCommitOutlastsATwinThatIsNamedFirst` is expected to fail.
