# behind-the-facts: a replica that had not reached the newest facts vouched for a primary's stream

## Found by
A review (a model), while fixing [TU1](TU1.md).

## How it showed
Only in a unit test. A primary has flushed DDL at 120 that it does not show yet, and other DDL at 200 that it does. A replica at 150 shows the first. The keeper passed the stream on up to 150, so a session that had read the change from that replica could have been given an old entry.

## Cause
A replica's position rules out hidden DDL only if it shows the keeper's facts. One that was behind `Facts.Since` was excused from showing them, and its position counted all the same. The fix of [TU1](TU1.md) would have made that state common.

## Fix
A primary's stream does not advance by its replicas' position until one of them has reached `Facts.Since`.

## Cost
After DDL, a primary's stream waits for a replica to replay it, or for a look at the primary's locks.

## Test
`TestAReplicaThatIsBehindTheFactsRulesOutNoHiddenChange` fails without the fix. The simulator did not find it in 3,000 runs of `TestALongMigrationAmidOtherFaults`.
