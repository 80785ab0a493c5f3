# N55, U6: one miss cost several origin reads when probes were slow

## Found by
CI, as a failure of `TestConcurrentMissesShareOneOriginRead` (U6). An independent tester (a model) showed it with a distant primary.

## How it showed
With the primary 70 ms away, 100 misses read 356 rows.

## Cause
Under `acks: primary`, and from a primary, a fill waits for a round of probes before it is used. Its lease counted as overdue meanwhile, so the
key was leased again, though the second fill had to wait for the same probes. 8e69c2d added two round trips to the wait, but of the member
that filled, and not of the slowest.

## Fix
A lease that has reported is never overdue. The key is queued again only if no probe confirms the fill within a second, or the history changes.
The same 100 misses now read 115 rows, of which the monitor's are up to 15.

## Cost
A fill that cannot be confirmed is repeated after a second, and no longer after 60 ms.

## Test
`TestAFillThatWaitsForASlowProbeIsNotRepeated`, which saw four leases without the fix, and `TestAFillThatNoProbeConfirmsIsRepeated`.
