# S204: A stalled primary took a node past its memory

## Found by
An independent tester (a model), on real processes.

## How it showed
With rows of 1 to 4 MB and a primary that stopped for 1.5 s at a time, a node with `memory: 64MB` reached 375 to 481 MB, of 364 allowed.

## Cause
A fill waits for the next proof once it has been read. The guard went on leasing meanwhile, with no bound on the bytes that waited.

## Fix
A guard leases nothing while 16 MiB of rows wait for a proof.

That is not the whole cause. On a machine with twice as much work as cores, the tester's script still reached 526 MB, and 551 MB with no stall.
Three heap profiles in such a flood had 160 to 220 MB live: 80 to 117 in filled rows, which also linger for late wants, and 45 to 100 in replies. Each row is allocated four times on its way.

We then let only 8 MiB of large rows linger between two sweeps. The test's peak went from 615 and 541 MB to 442 and 497, still far over, so that was not kept.

Each place that holds a row had needed its own bound. Now a filled row of over 64 KiB counts from its query until the collector frees it, whoever holds it, and no more such rows are read while 24 MiB do. At half of that a collection starts, which frees the copies too.
At first the bound was 32 MiB, and a row counted only from the end of its batch. The script's run with no stall then reached 365 MB.
With about three times as much work as cores, the script went from 546 MB to 265 and 267, or 286 twice with no stall. The test went from 468 to 264 and 265.

## Cost
The shard's small misses wait with them. They would need the same proof. A flood of large misses is refused sooner: the script had 962 and 980 reads answered, in place of 1,378. With no stall it had about 1,690, against 3,607 under the first bound.

## Test
`TestFillsThatWaitForAStalledPrimaryAreBounded`. Without the fix it read 116 MiB. `TestAFloodOfLargeRowsKeepsANodeWithinItsMemory` covers the whole node.
