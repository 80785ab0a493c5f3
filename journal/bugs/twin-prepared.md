# twin-prepared: A prepared commit on a server that was never admitted was missed

## Found by
The simulator, once in about 100,000 runs.

## How it showed
1. A has a prepared transaction, and crashes. B is promoted while the record cannot be changed.
2. B commits the transaction, which fires no trigger.
3. A starts as a standby and is promoted again, with B's timeline and fork. The keepers see two primaries, and refuse reads.
4. B crashes, and starts as a standby. The record can be changed again, and names A. Reads lack the transaction.

## Cause
A still has the prepared transaction, so proofs needed B's own answer. But that was the answer of a standby with A's history, which was taken to mean that B had acknowledged nothing.

## Fix
For as long as reads could lack the transaction, it is still prepared on A, and has been since before A's promotion. While a primary shows such a one,
a standby's answer counts only once its log is shown to be part of the primary's. No keeper has to remember anything, so a restart changes nothing.

To refuse `PREPARE TRANSACTION` was not tried. It would break applications that use it, and a deferred trigger, which alone could see it, is queued for every row.

## Cost
After a failover under `acks: primary`, a replica that is past the fork and not yet verified stops reads, until it is verified or the inherited transactions are finished. Those that are prepared later cost nothing new.

## Test
`TestAPreparedCommitOutlastsATwinThatIsNamedFirst`, in which 10 seeds of 100 fail without the fix and none of 200 with it, and `TestOnlyATransactionThatWasPreparedBeforeThePromotionIsInherited` on real servers.
