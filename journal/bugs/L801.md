# L801: a scout's memory grew with a job's savepoints (open)

## Found by
An independent tester (a model).

## How it showed
One transaction inserted 1.8 million rows, 150 in each block with an `EXCEPTION` clause. A node with `memory: 16MB` reached 550 MB, where the manual allows 316.

## Cause
The scout keeps a `changes.Set` for each subtransaction, up to 100,000 of them. `Set.Add` spares every set under 64 KiB from the node's limits, on the ground that connections bound their number. That holds only for transactions.

## Fix
None yet. Give the small sets one allowance together, past which they keep hashes like the others.

## Test
`TestAJobOfManySavepointsStaysWithinTheMemoryForChanges` is expected to fail.
