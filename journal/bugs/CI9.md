# CI9: a distant or busy member was never probed

## Found by
CI's tests, run on too few processors.

## How it showed
In `TestFillsWorkAcrossADistance`, and in tests with no distance on two processors, every probe timed out for a minute, and nothing was served.

## Cause
A probe had 2 s in all. A connection's first takes about twenty round trips, by our count of the code, and a timeout closes the connection. So the next probe was a first one again.

## Fix
The 2 s are for each step: connecting, reading, and loading the catalog.

## Cost
A member that freezes during a first probe is given up 2 s after the last step, and not 2 s after the probe began. A proof is dated by when its probes left, so a late one proves no more.

## Test
`TestAMemberIsProbedThoughTheFirstProbeTakesSeconds`, with a round trip of 130 ms. Without the fix the shard was not fresh after a minute.
