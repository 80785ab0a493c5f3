# E303: The monitor spent over a quarter of the origin limit

## Found by
An independent tester (a model), on real processes.

## How it showed
With lists of `max_rows: 1000` cached and no reader, three nodes made about 290 reads a second of 1,000, and lone misses waited up to 0.8 s.

## Cause
Each node sampled one entry a second, whatever that cost.

## Fix
After a dear sample the monitor rests, so that it spends at most 10 of the limit a second on average.

## Cost
Such lists are checked 25 times less often.

## Test
`TestTheMonitorRestsAfterADearSample`, which failed without the fix.
