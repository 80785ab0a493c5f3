# A test of cookies got the positions of another test

## Found by
A model, which ran the library's quick tests five times in each of many processes.

## How it showed
`TestACookieOutlastsAnAbsence` failed in 21 of 28 processes. Its cookie also held positions on 120 other shards.

## Cause
The test was wrong. Three tests sent first requests with the same address and no agent, which a process takes for one browser's for 5 s ([Y410](Y410.md)).
It passed only because it ran before the other two.

## Fix
The two tests that look at cookies have browsers of their own.

## Cost
None.

## Test
The same tests, in random order.
