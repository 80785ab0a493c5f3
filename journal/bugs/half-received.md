# half-received: a row was served whose commit the synchronous replica had only begun to receive

## Found by
The simulator.

## How it showed
Seeds 740003662 and 740004049 of `TestOneSynchronousReplicaAmidOtherFaults`, at 1955b6e: a read returned a row that a permitted failover could take back. It was not staged on real servers, where it needs a replica to be read in the instant between showing a commit and moving its replay position.

## Cause
A replica's bound is then one byte into the next record, and was compared with how far the synchronous replica had received. That is a byte's position too, and can lie within the record. So the first bytes passed for the whole.
The same went for a catalog's bound, and the search of the log for a change of the key stopped short of that record.

## Fix
`Keeper.recordEnd` rounds such a bound up to the nearest position at which a record is known to end, before it is compared with what is secure or certain.

## Cost
A fill from a replica that is not synchronous, or one for a strict read, may wait until a little more of the log is secure. Not timed.

## Test
`TestAFillIsNotSecureWhileItsCommitIsHalfReceived` and `TestFactsAreNotSecureWhileTheirCommitIsHalfReceived` fail without the fix. With the rounding put into 1955b6e, both seeds pass.
