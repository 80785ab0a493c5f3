# N54, U5: bypass answered from an old fill

## Found by
CI, as a failure of `TestBypassSendsEveryReadToTheOrigin` (U5). An independent tester (a model) found the cause.

## How it showed
Under bypass, 100 reads made one after another cost 4 origin reads, and 96 gave a row from before the last write. None was past the 2 s bound.

## Cause
A guard answers any want from its last result for 50 ms, and does not know of bypass. The test slept 200 ms to get past that, but the 50 ms count from
when the result is handled, so a stall of the guard started them anew.

## Fix
Each result says which of the node's wants the guard had when it granted the lease. Under bypass a node gives the row only to reads that
arrived before that want, and asks again for the others.

Telling the guard of the bypass, so that it keeps no result, would not have been enough: a read could still join a fill that was under way.

## Cost
Under bypass a busy key takes one origin read for each round trip, where it took one in 50 ms. The origin limit still holds.

## Test
`TestBypassSendsEveryReadToTheOrigin`, which no longer sleeps and makes ten times the reads. Without the fix both of its cases failed.
