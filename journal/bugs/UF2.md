# UF2: a locked table's waiting reads cost another table part of a burst (open)

## Found by
An independent tester (a model), who was asked to break the fix of [K13-gate](K13-gate.md).

## How it showed
One table was locked, and its misses held a gate. Of pipelines of 500 cold reads of another table, 228 to 635 reads in 10,000 were refused, most with the lock as their reason. Pipelines of 200 had none.

## Cause
By reading: beside one other table, a table is sure of only a quarter of the gate's room. The locked table's reads count against it, though they cost the origin nothing.

## Fix
None was built, for lack of time. Left to try: leave a locked table's waiting reads out of the count.

## Cost
None.

## Test
`TestAGateThatOneTableFillsAdmitsABurstOfAnother` is expected to fail.
