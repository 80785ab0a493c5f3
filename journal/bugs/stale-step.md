# stale-step: redis-py's repeats of a refused read each waited in full again

## Found by
A full run of CI, in `TestAClientThatRepeatsARefusedReadWaitsInFullOnlyOnce`. It was never released.

## How it showed
redis-py gave up after 16 s, where it had taken 1.5.

## Cause
Two changes met. A connection remembers a read only if it has waited in vain, by the time of the connection's present step. The node's own loop had begun to send answers without a step, so that time was still the read's arrival.

## Fix
That path reads the clock too.

## Test
The same one, which failed every time without the fix.
