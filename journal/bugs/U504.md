# U504: A look-up's hot keys were refused after the last fault (open)

## Found by
An independent tester (a model), in one run of a recording checker with 105 moves and 15 long transactions.

## How it showed
3 of 5,180 reads were refused more than 12 s after the last fault. The one in the report was of the look-up `last`, and its error said that keys of `open` had read far more rows than their entries have. The shard was using 489 of its limit of 600.

It needs no bulk job. In a later tester's runs, hot look-ups were refused for their dead rows beside single faults, and still 12 s after the last of many.

## Cause
This is read from that report and the code. The run was not repeated.

Writes and moves leave dead entries in a look-up's index, and a long transaction keeps them from being vacuumed. A fill [pays for those](unpaid-rows.md) afterwards, from half of the limit, and costly keys take turns.
So they are refused once they need more than that half, whatever is left of the other. A keeper that has both shares pays from only one. The error named only the table whose instalment was next.

## Fix
The error names each table that owes.

To pay faster while no other miss waits was weighed, and not built. What is paid counts for a second, so the next burst of ordinary misses would be refused instead, as in [Z301](Z301.md).

## Test
`TestARefusalNamesEachTableThatOwes` failed before. `TestKeysWithManyDeadRowsAreFilledWhileTheLimitHasRoom` is expected to fail. It has dead rows and no long transaction, so it stands for both cases.
